# Stages

A fix that followed 1 GB took 139 s to reach the fleet, since its version contains that gigabyte. And 30 builders that raced for one index took 72 s.
A model built [stages](../docs/stages.md) for both. [The embargo](embargo.md) has its own page. Options marked "weighed" were not built.

## What a stage is

| Option | Verdict |
|---|---|
| A branch: a base tree, and a tree for each revision | Weighed. The base keeps expired files for ever, a later `--base` conflicts falsely, and mirrors would get its paths. |
| One pair of sparse trees, before and after | Weighed. Landing some revisions, or dropping one key's, rewrites both, which needs room and a second agreement. |
| **A list of changes for each revision, beside its files under numbers** | Chosen. Both lie in one ordinary tree, so replication, clean-up, takedowns and backups needed no new walk. Landing and dropping change only the state. |

Mirrors get only the numbered files, so a landing still sends its manifests. Those bear the landing's stamp, and could not have gone ahead anyway.

## What a publish to it is judged on

| Option | Verdict |
|---|---|
| The head, with a check for overlaps between revisions | Weighed. It needs no order, but deleting a staged file would be no change, and the file would land. |
| The head with the stage on top, carried to each new head by a graft | Built, and deleted. It disagreed with a fresh one where the head had held the staged file and then changed it. |
| **The same, made again whenever the head has moved** | Chosen. A group then costs a pass over the stage's changes, which was not measured for a huge stage beside a busy head. |

Each stage has its own queue, and not a place in the versions' sequencer, whose turns last 100 ms. Its groups don't overlap.
A burst of 400 made four: of 1, 7, 256 and 136. Judging took 1 to 3 ms a publish, and a large group about 1 s to commit.

A landing is one trial with two merges, the stage's and then the command's. Two trials would have judged `--depends` against a tree that never was a head.

`--when-spread` doesn't land its stage. It sends the original request, and then drops the stage. So ids, `--depends`, `--check` and a working copy's record need nothing new.
The price is that the origin hashes the files twice, and that a `--base` can expire during the wait.

## Figures

Three cores of a busy Xeon ran every process, in memory. `experiments/stages/release.py` has three mirrors on loopback, each held to 100 Mbit/s. One run:

| 1 GB in 10,000 files | |
|---|---|
| Staging | 6.5 s |
| Spreading | 86.5 s, or 0.93 of the link |
| The worst of 40 fixes of 50 kB: before; meanwhile | 0.019 s; 0.045 s |
| Landing: to its acknowledgement; from that to the last mirror | 0.22 s; 0.17 s |

`slipway-lab farm staged` has 400 builders, one indexer and three regions, and no mirror. Eight runs took 9.1, 9.6, 10.0, 12.9, 15.7, 17.1, 17.7 and 20.3 s, against a target of 15.
Those cores are the limit: 400 plain publishes took 9.1 s, and in both runs whose logs were read the starved leader lost its place. In three runs the indexer took 3 to 6 s and not 0.5.

With landings that read their files back, one more run of `release.py` spread at 0.91 of the link, landed in 0.55 s, and was on the last mirror 0.52 s later.

## Why the farm's time varies

A run takes 24 to 27 s of CPU on three cores, so 8 s is the floor. Its profile is flat: TLS handshakes are 19%, the lab and its network 19%, page faults 9%, and the programs' start 6%.
The rest of the time comes from a lost leader. When the lead moves to another region, the builders connect again, and the indexer is 80 to 150 ms away: that is its 3 s.

The lab carries packets between regions in its own process, which gets no larger a share of the cores than each of the 400 builders. All runs below are of one build, on a busy machine:

| | Seconds | Runs that lost the leader |
|---|---|---|
| As it is | 8.3, 9.7, 11.3, 11.4, 11.6, 11.7, 12.3 | 4 of 7 |
| [The origin's handshakes take turns](experiments/stages/handshakes.go.txt), so that heartbeats don't queue behind them | 13.3, 15.9, 16.5 | 3 of 3 |
| The builders at nice 19, as if on machines of their own | 8.5, 10.0, 10.6 | 0 of 3 |
| Only the lab at nice -19 | 11.5, 11.8, 12.1, 14.2 | 0 of 4 |

So it is the starved network that deposes the leader, and an election is the right answer to that. Taking turns was a wrong guess, and nothing was changed.
A build from a quarter of an hour before took 14.0, 17.3 and 18.8 s, and then 10.6. What lay between those builds was not timed apart from the machine's load.

## Stages and tags under faults

[The manual](../docs/internals/testing.md#where-stages-and-tags-meet-other-features) has the table of pairs. The drills' stages used only to grow, so no run took a landing, a drop, a takedown or a revocation through a recovery.
A model added those, three drills, and to the random faults a backup and a stage that outruns the slow mirror. The same model wrote the recovery's handling of stages. All runs had four cores of a busy machine.

| `faults --stages` | Runs | Failures |
|---|---|---|
| Every drill, seed 36001 | 14 | `unlisted`: the new script's mirror kept no tags, and `recover` rightly refused. With `--keep-tags` it passed, as did `unsaved` in its final form. |
| The ten drills with a recovery, seeds 36002 and 36003 | 20 | `survivors`, 36002: [a mirror was slow to fetch its tags](bugs/v6-tags-wait-after-an-outage.md). It passed after the fix. |
| Three planted bugs of recovery, in one drill each | 3 | Each was caught. |
| Random faults, seeds 36011 to 36015 | 7 | **Three, not fixed.** Publishes waited 8.8 s in one of two runs of 36012, and 9.8 and 10.5 s in both of 36014. |

No run without a planted bug lost or leaked anything. The three stalls had five origin nodes, and 17 to 21 s of hiccups, so the cores were full, and even a refusal took 3 s.
Without the backup and the larger stage, 36014 waited 6.4 s, which its hiccups excused. The waits were not traced, nor tried on more cores.

The judge once [gave up its search for an order](failover.md#results). It now needs none: versions have a fixed order, and it never hurts to place an answer as soon as it fits.
That agrees with Porcupine on 5,000 random histories. The history that timed out was not kept.

## Wrong guesses

- *A publish of what the stage already has is no change.* If the first key is then revoked, the second's acknowledged file is lost. So the revision records a claim.
- *A claim can bear the head's entry as its old one.* After a partial landing that hid a later change back to it. The model of whole copies shared the mistake, and passed.
  A test that compares landing with publishing each revision in turn found it at once. A claim now goes from an entry to itself.
- *Revisions that add up to nothing can be forgotten.* Not if the head has changed the path since, and the last one asked for the old file.
- *A note can say that a recovery reuses revisions' numbers.* An indexer could then land files that it never read. They now jump, as versions do.
- *A staged file can have any stamp.* A takedown erases entries up to the head's stamp, so it gets the earliest that no past order covers.
