# What is promised, and what the record shows

Listed from the design and the manual by a model that wrote none of the code. "Faults" is `slipway-lab faults`, whose judge holds what clients sent and got
against each promise. "Drills" is its `--drill all`, "upgrades" its `--upgrade-from`, and "stages" its `--stages`. "Outside" is [a second recorder](#060). [Testing](../docs/internals/testing.md) has each rule, and the tests for smaller promises.

| Promise | Checked by |
|---|---|
| An acknowledged publish survives any minority, and no later version drops it | Faults, upgrades |
| A session reads one version, across failover | Faults, upgrades |
| A client never goes back, nor does a server that kept its disk | Faults, drills, upgrades |
| A server offers only whole versions | Faults, drills, upgrades |
| A version outlasts its retention, whatever the clocks do, and then fails explicitly | Faults with a rigged clock; retention is 3 s, not 48 h |
| No number is used twice, a retry applies once, and one order explains all answers | Faults, upgrades; numbers in drills too |
| No response completes with wrong bytes | Faults, with damaged packs and a lying relay |
| Publishing resumes within 5 s of a quorum, and a sound server lags by under 10 s | Faults, upgrades |
| A node's proof covers its store | Faults; drill `stores` |
| `member vouch` resumes publishing and loses nothing, and an empty disk can't be vouched into a loss | Drills `vouch`, `vouch-empty` |
| `recover` keeps what a survivor or a mirror has, under its own number, and blames no honest mirror | Drills `survivors`, `backup`, `backup-alone`, `old-disk` |
| Nodes that a recovery left behind stop acknowledging | Drill `left-behind` |
| With the origin down, a new client reads, and a restored mirror offers nothing older | Drill `origin-down` |
| The mesh survives dead, frozen, full and lying relays | Faults, on six mirrors |
| The origin sends a few copies, and a trickling relay costs a moment | **Not in the record:** `internal/testutil/fleetsim`, and `slipway-lab fleet` |
| A patch, plain or of gzip, gives the exact bytes, though a relay garbles patches and parts | Faults |
| A publisher's or a client's own patches do too | **Not in the record**, whose links are fast: `internal/publish`, `internal/read/session` |
| A renamed or copied folder is exact | Faults, upgrades |
| An unpinned URL gives a file of the version that it names, keeps deleted packages, and keeps a connection's version | Faults, on mirrors |
| A takedown is explicit, reaches every server, erases the bytes, bars them, and harms nothing else | Faults |
| A takedown can be lifted; it reaches patches and clients' caches; the permanent record is whole | **Not in the record:** the packages' own tests |
| 0.3.0 upgrades a node at a time, and its mirrors, clients and publishers carry on | Upgrades |
| An acknowledged addition stays in its stage; a stage lands whole and once; nobody gets its bytes before it is spread | Stages, outside |
| A tag means one version for good, and the origin keeps that | Stages, outside |
| A key changes nothing beyond its prefix, after its `--ttl` or, if it is add-only, that is there already | Outside, with true clocks |
| A key's end holds under wrong clocks; registrars and auditors do only their part | **Not in the record** |
| An export's `current` is a whole version and never goes back, after a kill or a power cut too | Faults; outside, for power cuts |
| A cache gives one version, never goes back, and obeys takedowns | Faults, outside |
| `recover` asks about a mirror that has a key and is in no list | Drill `unlisted` |
| A landed addition's id stays used after a recovery, and a recovered stage loses what has landed or been dropped | Drills with stages |
| A recovery keeps a stage's saved revisions and their ids, under embargo. It neither spreads nor lands until `stage resume`, and then lands whole. | Drills with stages, outside |
| A chunk that a taken-down file shares serves the other file, and isn't given by hash once that file's versions have expired | Outside, which caught `8fd70345`, from before the fix, in one request of 128 (seed 1020099). It arranges no lease or restart to keep the chunk on disk: `internal/store` and `internal/origin` test those. |
| A fix goes past builders that fill the origin | **Not in the record,** beyond that none is lost and the limit of 5 s: `internal/origin`, and [a benchmark](fix-among-builders.md) |
| A takedown is in force before it is saved | Drill `unsaved`, for mirrors. Faults and outside check that no server gives a file after refusing it. |
| Across regions a failover takes under 5 s, and a catch-up under 10 s | Faults with `--far`. **Not kept:** see [the third check](#the-third-check). |
| The promises hold for mirrors behind nginx, with TLS | Outside |
| Readers go last, and no host fills a server | **Not in the record:** `internal/serve`, `internal/origin` |
| An update gets one version at any of three redirectors, never goes back, and can fetch its packages | Outside |
| No version's index names a missing package, and no older `InRelease` lands | Outside, for apt |
| A write-once path gets no other bytes, even once it is deleted, and only such a path resumes blindly | Outside |
| No other stage or publish discloses a file under embargo; `stage remove` loses nothing else | Outside, stages |
| `recover` refuses beside a majority that mirrors hear, and what old nodes acknowledged returns as a stage | Outside |
| Publishing outlasts a node and all mirrors of a small fleet; a rebooted mirror gives `/latest`, and a restored one nothing older | Outside |
| A job's key keeps to its grant, and ends with its maker's | Outside |
| An `--id` outlasts 20,000 requests; warrants outlast their key; `setup` verifies indexes; nothing is deleted without `--prune`; a large fleet's majority stops with under a tenth of it | **Not in the record:** the packages' own tests, and `e2e` |

A planted bug shows that each new check bites: `trust-the-patch`, `ignore-takedowns` and `forget-the-visit` each failed their first run.

## 0.8.0

By a model that wrote none of the product but the two fixes below. [A patch](experiments/promises/for-0.8.0.patch), which nobody else has read, adds to the outside recorder three redirectors and their visitors,
racing indexers and a janitor, attempts on write-once files and on an embargo, jobs' keys, and old nodes that return. Each run then forges its record in up to 60 ways, and its checker missed none.
Other work kept the machine's load between 37 and 250 on 32 cores, so the limits of 5 and 10 s were judged only in the lab. No seed was run twice, but for the drills.

| Outside: seed | Commit | Faults | Acknowledged | Recoveries | Result |
|---|---|---|---|---|---|
| 8001 | `0085a543` | Lasting | 739 | 0 | Publishing stopped with a node and all mirrors dead, as in 0.7.0. The fix came next. |
| 8002, 8003 | `0085a543` | Plain, storms; disks, power on ext4 | 1,003 | 0 | The recorder, which wasn't yet adapted |
| 8004 | `3a5ca048` | Storms | 714 | 0 | The checker, which expected another exit code |
| 8005, 8006 | `3a5ca048`, `e1afc974` | Recoveries; returns | 1,547 | 7 | **Six mixed updates.** The checker also took a withdrawn number for a kept one. |
| 8007 | `d241ad20` | Plain, storms, with nodes 40 ms apart | 725 | 0 | Passed |
| 8008 | `d241ad20` | Lasting | 1,970 | 0 | **One wrong exit code** |
| 8009, 8011 | `187dcd29` | Recoveries, returns on ext4; redirectors, mirrors, blackouts on XFS | 1,438 | 5 | Passed |
| 8010, 8012 | `187dcd29`, `bf356b65` | Upgrade from 0.7.0, then disks, storms | 1,732 | 0 | The recorder, which met two documented refusals. Its own error ended 8010 early. |
| 8013 | `bf356b65` | Five nodes: recoveries, returns, storms | 645 | 3 | Passed |
| 8014, 8015 | `6a15a059` | Recoveries; plain, storms on ext4 | 1,405 | 2 | Passed |
| 8016 | `fcdbdd5c` | Returns, storms | 594 | 1 | Passed |
| 8017 | `fcdbdd5c` | Upgrade from 0.7.0, then leaders' deaths | 738 | 0 | The checker, whose model lacks the refusal of a change that the same key had made and someone reverted |

In all, 248,746 reads and 3,019 whole updates were checked. None showed wrong bytes or a step back, and only a recovery without a majority's logs lost a publish. All eight returns brought back every file that the recorder had published for them.

| Found | Cause | Fix |
|---|---|---|
| An update through a redirector got indexes of two versions, and no error | Any recovery ended every visit, even if it kept that version. So did an expiry. | The visit keeps its version. If that is gone, the update under way gets 410: `TestARecoveryMixesNoUpdate`. |
| A read of a stage exited 1 | A leader that had just started was still asking a mirror for takedowns | The client tries again: `TestAReadOfAStageWaitsForALeaderThatHasJustStarted` |

A recovery that loses a version or a revision also forgets what that protected. After such losses, four write-once names took other bytes, one older `InRelease` landed, and one file whose embargo was lost was spread from another stage.

| Lab, with stages | Commit | Acknowledged | Result |
|---|---|---|---|
| Random faults, seeds 1 to 4 | `9cd5af94` | 612 | Passed on eight cores, with a longest wait of 2.9 s and no stall excused. On four busy cores these seeds had shown nine stalls. |
| Every drill, seed 8101 | `86406bf4` | 5,170 | Ten passed. In four the lab's operator [didn't follow the manual](changed-tests-0.8.md#changed-by-the-reader). |
| Those four, mended | `6a15a059` | 2,058 | Passed |
| Random faults, seeds 8201 and 8202 | `fcdbdd5c` | 215 | Passed, with a longest wait of 3.9 s |

### The push, prepared landings and far uploads

By another model, which wrote none of them. The patch gained the load `pushes`. It publishes files with a mark in their bytes and their names, decrypts every server's lanes from the format's page alone,
and searches the mirrors' folders, logs and memory for the marks. A run fails unless mirrors relay early bundles, and each search finds files that did land.

| Promise | Checked by |
|---|---|
| A publish that is refused, conflicts or loses its leader discloses only its size and time | Outside. The fault `commits` stops the leader as it pushes a bundle without its key. |
| A dry run, a stage or an embargo is never pushed, and no name in it reaches a mirror | Outside, also beside a large stage that is prepared |
| A server that knows of a takedown sends no earlier bundle | Outside, with a new lane at a server that refuses the file |
| Nor does it store any more of one | **It did,** if it was already unpacking. Found by reading, and fixed: `TestNothingMoreOfABundleIsStoredAfterATakedown`. |
| A prepared stage lands whole, and undoes no fix that came meanwhile | Outside |
| Its files' times; the push's speed, copies and memory; lying feeders | **Not in the record:** the packages' own tests |

| Seed | Commit | Faults | Acknowledged | Early bundles; those never opened | Result |
|---|---|---|---|---|---|
| 8301 | `e6c9c918` | Commits, with nodes 40 ms apart | 299 | 55; 8 | Passed |
| 8302 | `e6c9c918` | Returns, storms: three faults, two recoveries | 353 | 183; 5 | Passed |
| 8303 | `17688701` | Lasting | 1,140 | 591; 10 | Passed. Its stages were too small to be prepared. |
| 8304 | `180fc4a5` | Commits, 40 ms | 193 | 64; 10 | Passed |
| 8305 | `37ebbcff` | Commits, leaders' deaths, 40 ms, large files | 439 | 89; 11 | Passed |
| 8306 | `136747cb` | Mild, 40 ms, with the limits of 5 and 10 s | 450 | Not tapped | Passed |
| 8307 | `ac93dba0` | Upgrade from 0.7.0 | 6 | | The recorder, which gave 0.7.0 a newer command |
| 8308 | `f427575d` | Upgrade from 0.7.0, then commits | 663 | 136; 5 | Passed |
| 8311 to 8313 | `c54377bf` | Storms; commits, 40 ms; lasting. One or two faults each. | 734 | 368; 14 | Passed |

In the runs up to 8308, over 750 marked files were never to land, and none was found. Leaders were stopped at an early bundle 15 times, and eight prepared stages landed. No server gave a bundle after its takedown in 41 tries, but only in 11 was it seen to have had it.
The runs were short, on three cores of a busy machine. The new rules were tried on forged records, and not with a bug planted in the product.

### Before the release

By a third model, which wrote none of the product. The patch gained these, and nobody else has read them.

| Promise | Checked by | Shown to bite |
|---|---|---|
| A prepared landing replaces and deletes just its files, undoes no fix, conflicts with a fix of its own paths, and can be reverted. A replaced file's time rises. | The load `release`: 2,400 files again and again, against an exact model of every version | By a planted bug, in which the prepared tree misses later fixes (seed 9440) |
| All that holds though disks are full, and the leader, the origin, the mirrors or every machine loses power as it spreads or lands; also across a `recover` then | `--faults landings` | On forged records |
| A listed cache gives the right version's bytes | The cache now has a key, and a crowd downloads through the redirectors | On forged records |
| Every form of an index is judged | A sound `.gz` beside a false `.xz`, and the reverse | It lands on `634be6e4`, from before the fix (seed 9441) |
| Once `revoke` or `takedown` has returned, the order outlasts every origin disk and a power cut of the mirrors | `--faults orders` | **No.** `634be6e4` could count an unsaved copy, and passed all 18 tries. Only `internal/mirror` tests that window. |
| A mirror's quotas; ACME; a cache's share of readers; the times of a prepared stage's indexes | **Not in the record:** the packages' own tests, and `e2e` | |

These runs had two to four cores of a machine whose load was 35 to over 120. No seed was run twice.

| Outside: seed | Commit | Faults | Acknowledged | Recoveries | Result |
|---|---|---|---|---|---|
| 9401, 9402 | `634be6e4` | Power, disks on ext4; recoveries, returns on XFS | 1,432 | 4 | Passed |
| 9403 | `634be6e4` | Landings | 938 | 1 | The recorder: a second reader of `/latest` broke a rule's assumption that answers come in order. By real time no server went back. That reader's answers are now recorded apart, and the rule is unchanged. |
| 9404, 9405 | `634be6e4` | Landings on XFS; with five nodes 40 ms apart | 1,286 | 3 | Passed |
| 9406, 9407 | `634be6e4` | Lasting; storms, commits | 1,399 | 0 | Passed |
| 9408, 9409, 9420 to 9422 | `634be6e4` | Orders, made harder each time; none | 1,780 | 18 | Passed, where a failure was wanted. A wrong guess was that an empty list would do as the sound form: the origin passed over it. |
| 9434 | `874537b2` | Mild, 40 ms, with the limits of 5 and 10 s | 620 | 0 | Passed |
| 9450 | `9fefc35b` | Storms, orders, on slow links | 632 | 1 | Passed, but landed no release |
| 9451 | `9fefc35b` | Upgrade from 0.7.0, then landings, commits | 495 | 0 | The recorder, which gave 0.7.0's redirectors `--peer`. It now upgrades them first, as the changelog says. |
| 9452, 9453 | `9fefc35b` | Landings with real reboots; recoveries, disks | 1,386 | 2 | Passed |
| 9460 | `b72c00e4` | Landings, blackouts, commits, 40 ms | 469 | 1 | The recorder, which reverted the first release after its folders had gained fixes. The conflict was right. |
| 9461 | `b72c00e4` | Upgrade from 0.7.0, then landings, 40 ms | 425 | 0 | Passed |

Faults struck 31 releases up to 9453. None of those runs showed a lost publish, a leak, wrong bytes, a mixed update or a step back.

| Lab | Commit | Acknowledged | Result |
|---|---|---|---|
| Random faults with stages, seeds 94160 to 94162 | `41cbbab0` | 285 | Passed on two cores. Waits of 6.2 and 5.3 s were excused by 1.6 and 1.4 s of hiccups. |
| Upgrade from 0.7.0, seed 94160 | `41cbbab0` | 130 | Passed |
| Far uploads, seeds 94160 and 94161 | `41cbbab0` | 102 | Passed, with a longest wait of 4.0 s |
| Every drill with stages, seed 94370 | `874537b2` | 4,621 | Passed |

### The cases that couldn't set up

Sixteen scripts for earlier faults had stopped running. Nine only needed dnf 5, Prometheus, xh or Wget2. [A patch](experiments/promises/cases-for-0.8.0.patch) adapts the other seven. Another model read the edits, and found each as strict. Each of the sixteen is right on `634be6e4`, and shows its own fault on the release that had it.

| Case | Edit | Fails on |
|---|---|---|
| announcement-queued-behind-clients, relay-batch-queued-behind-clients | None. Their runner finds the packages that have moved. | 0.3.0 |
| fleet-page-eats-memory | Its mirrors say that they run 0.7.0, since older ones may not check in | 0.4.0 |
| spread-after-landing-leaks-withdrawn-file, spreading-discloses-a-removed-file | `stage remove`, where the release has it | 0.6.0 |
| taken-down-staged-index-cant-be-replaced | The list that its `Release` names is staged too | 0.6.0 |
| upload-across-a-recovery-is-lost | `recover --watch=0`, since the watch would outlast the upload. It waits for any 300 kB at the leader, since chunks now come in any order. | 0.6.0 |
| id-refused-after-20000, an eighth, which failed to set up only on a busy machine | Its client reads past `102 Processing`, as the API asks | 0.4.0 |

### After the last fix

The promises were checked on `b63efb00`, with three cores for each run. All passed.

| Seed | Faults | Acknowledged | Reads |
|---|---|---|---|
| 9500 | Landings on ext4, with a recovery | 827 | 16,838 |
| 9501 | Storms, commits, 40 ms | 655 | 10,488 |
| 9502 | Two recoveries on XFS | 517 | 14,103 |
| 9503 | Lasting | 955 | 21,076 |
| 9504 | Mild, 40 ms, with the limits of 5 and 10 s | 506 | 14,497 |
| 9505 | Plain, disks, power | 782 | 12,545 |
| Lab 95060, 95061 | Random, with stages. A wait of 5.3 s was excused by 0.8 s of hiccups. | 219 | 155,466 |
| Lab 95060, 95061 | Far uploads, with a longest wait of 4.8 s | 122 | 252,034 |
| Lab 95060 | Upgrade from 0.7.0 | 159 | 166,072 |
| Lab 95070 | Nine drills of the fourteen, with stages | 2,895 | 396,755 |

All 563 cases ran on `b91bc044`, which has the same product code: 558 were right, 4 showed a fault, and 1 could not set up.

| Case | Outcome |
|---|---|
| starved-fleet-floods-origin | **A fault:** the origin sent 11.9 copies, against a limit of 8. The runs above shared its cores, and the change took 75 s. Once more on idle cores it took 22 s and 4.2 copies, beside 4.5 for `634be6e4`. So the limit fails when mirrors are starved further than the case means. That is not fixed or traced. |
| unpinned-mixes, rsyncd-beside-container-mixes, skipped-mirror-cant-give-unchanged-file | Faults, and known limits |
| left-behind-nodes-still-acknowledge | Not set up: a node that it had frozen answered `recover` with a quorum, so something had woken it. That didn't recur in 60 tries of those steps, and the case was right when run again. |

An earlier pass, on `900bd504` with four cores at a load of over 100, was stopped at 549 right. In it registrar-stalls-publishing waited 5.4 s, against 5; on calmer cores that was 0.6 and 1.0 s, and 0.5 on `634be6e4`.
backup-fails-for-good-after-many-rotations ran out of time. In restore-orphans-volunteers-keys `recover` failed once, with its message lost, and not in 121 more runs. That was not traced. In 0.9.0 it was suspected that `mirror --once` exits before it saves the mirror list. It does save it, and 25 runs of those steps on busy cores all had the address. Left to try: its one attempt to fetch the list has 3 s, and fails silently.

## 0.6.0

The outside recorder shares no code with the lab, and was written for 0.5.0. Its disks can be ext4 or XFS, on which a power cut loses what wasn't synced.
[A patch](experiments/promises/for-0.6.0.patch) adapts it and the check of stored data to 0.6.0's documented changes, and adds far nodes and users of stages, tags, limited keys, an export and a cache.
The tools themselves are not in this repository. Nobody but its author has read the patch.

| Commit | Lab: runs, failed | Acknowledged | Recoveries | Outside: runs, failed | Acknowledged | Recoveries |
|---|---|---|---|---|---|---|
| `f1d08169` | 4, 1 | 397 | 0 | 4, 2 | 932 | 8 |
| `64e98150` | 12, 1 | 1,487 | 7 | 3, 2 | 825 | 0 |
| `592d1d68` | 7, 3 | 798 | 3 | 4, 0 | 849 | 3 |
| `70ec2630` | 5, 2 | 1,035 | 0 | 7, 0 | 2,466 | 8 |
| `e3fbb727` | 18, 2 | 2,800 | 7 | 7, 1 | 2,384 | 10 |
| `8f0a8a6d` | 21, 3 | 3,357 | 7 | 4, 0 | 2,069 | 6 |
| `c0368f17` | 19, 3 | 2,412 | 7 | 3, 0 | 827 | 5 |
| All | 86, 15 | 12,286 | 31 | 32, 5 | 10,352 | 40 |

No run showed a lost publish, wrong bytes, a mixed session or a step back. The limits on time were not always kept, and the machine was a poor judge of them:
other tests shared it, its host took up to half of each core, and too many of these runs were started at once. Every failure follows.

| Seeds | What failed | Cause |
|---|---|---|
| Far: 820004 (second run), 830001, 840005, 860041 | Publishes waited 5.8 to 7.6 s, against a limit of 5. In 830001 the machine was quiet. | **The product, [not fixed](bugs/new-far-failover-waits-over-5s.md).** 830001 is a failover; the others were not traced. |
| Far: 810001, 810005, 820004. Near: 850001, 850011 | Waits of up to 25 s, one of 125 s, and mirrors up to 37 s behind. The recorder itself lost a third to a half of its time. | Probably the machine. Run again on later commits with less load, 810001 and 810005 passed, and 820004 is in the row above. |
| 820004, the same run | Leaders gave way seven times in 80 s with no fault on the origin, probably as their polls of 1 s timed out. A `cp` exited 1 for a withdrawn request. | The product. The first is **not fixed**; the second [is](bugs/new-withdrawn-request-exits-1.md). |
| 820002, 820003, 860001, 860011 | The last audit didn't finish in its minute. Every file that it had read was right. | [The audit](fault-runner.md#gaps-in-the-runner), on a starved machine. The first two passed later with less load. |
| Upgrade 850031 | 22,483 violations, nearly all of "saved" | The judge. Roots 39, 41 and 42 expired before the starved recorder fetched them, so its chain ended at 38. With those three taken from their acknowledgements, a separate replay agreed with all 49,944 later reads of files. [Mended](fault-runner.md#gaps-in-the-runner). |
| `--stages`, drill `origin-down`, 840003 | Two mirrors had dropped tags. | The lab. They had been restored from backups, which that drill recorded as kills. [Mended](fault-runner.md#gaps-in-the-runner). |
| Outside 720010 | For 36 s three mirrors took over 2 s to give `/latest`, though they went on updating. | **Likely, not reproduced in six more runs:** the recorder keeps marks on a disk, which was busy, and `floor.raise` wrote the mark again for each reader that waited for its lock. By default marks are in memory. It now writes once. A rerun overwrote the record. |
| Outside 700001, 700002, 710003, 710005 | `Last-Modified` after a recovery; a key granted after one; a mirror's 409 for a tagged version that had expired there; a first checkout's exit 3 | The checker. The product's answers were right, and the patch now expects them. |

Data stored by 0.3.0, 0.4.0 and 0.5.0 opened whole in ten runs: three nodes, one node after a crash, and a recovered origin, from each. Eight were on `64e98150`, and one on `c0368f17`.
Four more failed before the script was adapted: two on the `/latest` of a mirror from 0.3.0, one on the vouch that a one-node origin needs, and one in its own set-up. The changelog gives the first two steps.

### The second check

By another model, which wrote none of the product but the two fixes below. [A second patch](experiments/promises/behind-nginx.patch) puts the outside recorder's mirrors behind nginx, with TLS, as in four of these runs.

| Commit | Lab: runs, failed | Acknowledged | Drills that recover | Outside: runs, failed | Acknowledged | Recoveries |
|---|---|---|---|---|---|---|
| `c7fe507c` | 15, 1 | 1,518 | 7 | 2, 1 | 428 | 3 |
| `643fc2b3` | 7, 3 | 1,584 | 0 | 1, 0 | 231 | 1 |
| `ff595ed7` | 13, 4 | 2,837 | 0 | 1, 0 | 283 | 1 |
| `8fd70345` | 20, 1 | 3,165 | 11 | 2, 0 | 394 | 2 |
| All | 55, 9 | 9,104 | 18 | 6, 1 | 1,336 | 7 |

The lab's were 26 drills and 13 random runs, all with stages, 12 runs with far nodes, and 4 upgrades from 0.5.0. No run showed a lost publish, wrong bytes, a mixed session or a step back.
**Six of the 12 far runs broke a limit on time**, and four more kept them only once hiccups were discounted. The host took up to 45% of the cores, and the cases below ran beside most runs.

| Seeds | What failed | Cause |
|---|---|---|
| Upgrade 910022 | A follower kept a chunk of a taken-down file. | The product, [fixed](bugs/reuploaded-piece-stays-on-follower.md) |
| Outside 920001 | Behind nginx, `Last-Modified` was after `Date`. | The manual's block, [fixed](bugs/nginx-dates-file-after-response.md) |
| Far 910033, in all three runs, the last on `8fd70345` | After a leader was lost, publishes waited up to 6.2, 6.3 and 6.6 s. The last two had 0.2 s of hiccups at most. | **The product, [not fixed](bugs/new-far-failover-waits-over-5s.md).** Only the second was traced. |
| `--far --afar --stages` 910041, 910042, on a quiet machine | Waits of 5.6 s once a lost majority was back. An upload took 7.7 s with no election, while a wiped node took 11.0 s to catch up. | **The product, not fixed** or traced |
| Far 910032; near 910014 | A wait of 8.5 s; reads of 18 and 20 s. Hiccups were 40 to 50% of each. | Probably the machine. Each passed once on a later commit, with stalls excused. |
| Upgrade 910022, after the fix | Two waits of 6 s, as the leader rebooted | Not traced. Two more runs had been started on its cores 3 s before. It passed on `8fd70345`. |

An earlier `--stages --seed 1 --for 10s`, on three overloaded cores, had waits of 12.7 and 10.3 s. That was the machine: there was no election, every command had slowed from 0.3 s to about 4, and those two were the largest. On seven cores the longest wait was 3.5 s.

### The cases

Each script for a known bug of an earlier release ran once, on one of those four commits. Of 293, 258 were right, 10 showed a fault, and 25 could not set up.

| Outcome | Cases |
|---|---|
| A fault, and a known limit | Seven of the eight in `limits` |
| A fault, unless the manual's new step is taken | index-lands-without-its-package, which passes with `--depends`; container-restart-stops-publishing, which doesn't mount the host's `/dev/shm` |
| A fault by the case's rule | checkout-through-repointed-link, whose only difference is the new `.slipway-copy` |
| Not set up: a recipe that `setup` has replaced, or a missing tool | Nine, and four |
| Not set up: the product now refuses an earlier step | left-behind-credential-not-void, discard-trips-on-ignored and halt-returns-after-recover; probably removed-node-is-trusted and mirror-expires-its-newest. backup-before-rotation-never-halts and up-to-leaves-mirror-holed passed once adapted. |
| Not set up: out of time on a busy machine | rotate-fails-for-good-after-548, image-fingerprints-collide |
| **Not set up, and a regression** | starved-fleet-floods-origin. Two runs each, side by side on a quiet machine: 0.5.0 took 62 and 82 s, `64d38432` over 100 both times, and `8fd70345` 100.5 and over 100. With 90 mirrors on one core, one lacked an 8 MB change after 100 s, on `643fc2b3` and again on `8fd70345`. On 0.5.0 all had it in 54 s, in one run. The load beside them differed, and it was not traced. |
| Not set up, and not looked into | member-add-breaks-old-nodes-config, which runs 0.3.0; takedown-erases-the-record |

### The third check

By a third model, which wrote none of the product, on `78805261`. [A third patch](experiments/promises/resume-and-pieces.patch), which nobody else has read, gives the outside recorder stages that span a recovery,
and files that share a chunk with one that is taken down. The host took about half of the six cores' time. No seed was run twice.

| Runs | Seeds | Failed | Acknowledged | Reads checked |
|---|---|---|---|---|
| Random faults, two with stages | 1010001, 1010011, 1010012 | 0 of 3 | 210 | 180,841 |
| Every drill, with stages | 1010021 | 0 of 14 | 4,250 | 531,878 |
| Upgrade from 0.5.0 | 1010031 | 0 of 1 | 176 | 130,436 |
| Far nodes, two with a farm | 1010041 to 1010043 | **3 of 3** | 489 | 201,850 |
| Outside: on ext4, on XFS behind nginx, and in memory | 1020001 to 1020003 | 0 of 3 | 460 | 11,674 |

No run showed a lost publish, a leak, wrong bytes, a mixed session or a step back. The outside runs resumed a stage after each of two recoveries, though only one had acknowledged revisions, and were refused an expired chunk all 158 times.
Two more on `bee4efcf`, 1020011 and 1020012, passed with five recoveries. Three of those had acknowledged revisions: the two from old backups lost only their last ones, which were staged again.
In 1010001 a wait of 5.6 s was excused by 1.1 s of hiccups. Each failure was a stall:

| Seed | What failed | Cause |
|---|---|---|
| 1010042, alone | Once a lost majority was back, publishes waited up to 8.2 s. Nothing was decided for 5.8 s, with 0.6 s of hiccups. | **The product.** A node on an old store won the election, wasn't proven in 3 s, and gave way. That cost 3.6 s. |
| 1010043, alone | One publish waited 6.0 s after a node was killed, with 1.0 s of hiccups. | Not traced |
| 1010041, beside a drill | 33 stalls, with waits of up to 14.4 s. Hiccups were about a third of them. | Probably the machine, in part. Not traced. |

The 90 cases that touch recovery, takedowns, failover or apt ran once, leaving out rotate-fails-for-good-after-548 for its length: 76 were right, 2 showed a fault, and 12 could not set up. Only these differ from [the second check](#the-cases):

| Case | Now |
|---|---|
| lone-damage-blocks-takedown | **A fault by its rule:** the node had erased the file, but was still `pending`. The case ended in 9 s, not 44, so the abandoned upload had not been idle for the manual's 30 s. In a copy that forces this order, all nodes complied after 29 s. |
| up-to-leaves-mirror-holed | Right, without being adapted |
| outage-fails-whole-apt-update, renew-needs-origin, apt-download-never-renews | As written they still can't set up. The patch has them use `setup apt`, and then each is right. |
| starved-fleet-floods-origin, run apart from the 90 | Right: 6.4 copies against a limit of 8, and all 90 mirrors had the change in 76 s. Before, it ran out of time at 100. |

## What it found in 0.4.0

Nothing was lost, and no wrong bytes were given.

| Found by | Fault | Now |
|---|---|---|
| 200 downloads under `--upload-limit` | An announcement or a relay's batch waited 1.3 s behind downloads from the same address, as behind a NAT. The tests had given each its own address. | A host has its places in each class's queue. |
| Seeds 43015 to 43017, 43022 | A piped publish took 6.5 s to outlive a frozen leader, where 0.3.0 took 3.1. The new leader asked the frozen one for takedown orders, and waited. The test allowed 15 s. | 3.5 s. The test allows 2 s for that step. |
| Seed 43012 | A read that began just before an erasure got 503, not 451. | 451. |
| Upgrade seed 46015 | Every relay fell 12 s behind a healthy origin. A new leader appointed no seeds for 15 s, and after an upgrade there are none; elections kept starting the wait again. | It doesn't wait if too few mirrors are unheard to be the missing seeds. |
| Seed 43002 | The slow leaf lacked a version for 12.5 s, while its relays were wiped, killed and full in turn. | **Unexplained.** The scheduler has changed since, and it has not come back. |

With no working seed, a mirror still hears of a version only at its next check-in, 5 to 10 s later. In 46015 the starved relays then took 6.5 s, and not 3, to get
what they lacked from the origin. The likely cause is that the pieces which they pass each other count as being fed.

Two failures were the lab's own. Its unpinned reader kept one connection across sessions, and so asked for its first path again, which moves a connection on as the
manual says. And after an upgrade it added a member on 0.3.0, which stopped at the log's new format and said so.
