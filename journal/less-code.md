# Less code, and plain words

**The problem.** A model's review of 0.5.0 found large types behind small files, words with four meanings, and errors tested together with other logic.
It estimated that about 5,000 lines could go. Models did the work below, beside 0.6.0's features.

**The result.** The largest types and packages have been split, but there is not less code. The product grew by half, and commits that only took code away saved about 1,000 lines.

## The counts

Product code is the Go in `cmd/slipway`, `client` and `internal`, without tests, their helpers and `fleetsim`. `experiments/less-code/counts.go` counts it.
For 0.5.0 it gives the review's own figures for files, functions, types and errors.

| | 0.5.0 | 0.6.0, shortly before its release |
|---|---|---|
| Lines; files; packages | 79,077; 596; 52 | 122,538; 946; 86 |
| The longest file | 457 | 496 |
| Functions; their median; those over 60 lines | 4,139; 9; 16 | 6,597; 9; 19 |
| Conditions that `err` shares; in 1,000 lines | 452; 5.7 | 316; 2.6 |
| Files that match `takedown` or `withdraw` | 110 | 190 |
| Lines in `origin`, `serve` and `session`, without their subpackages | 7,766; 5,485; 5,092 | 9,499; 5,435; 4,445 |

| Fields, mutexes and methods | 0.5.0 | 0.6.0 |
|---|---|---|
| `store.Store`, without the methods of the parts that it embeds | 53, 8, 203 | 25, 0, 36 |
| `replica.Replica` | 24, 0, 131 | 25, 0, 141 |
| `serve.Server` | 16, 0, 93 | 13, 0, 17 |
| `schedule.Scheduler` | 11, 0, 48 | 22, 0, 120 |
| `state.State` | 5, 0, 58 | 6, 0, 77 |
| `mirror.Mirror` | 15, 0, 61 | 20, 0, 87 |
| `session.Session` | 14, 0, 66 | 15, 0, 72 |
| `origin.replica` | 21, 3, 52 | 27, 3, 73 |
| `publish.Publisher` | 22, 0, 65 | 26, 0, 61 |

## Lines removed

All three figures are from `git` with `-M --shortstat` over the product code, from 0.5.0 (9129fd3) on.

| Method | Added | Removed |
|---|---|---|
| One diff between the releases | 61,859 | 18,398, about a quarter of 0.5.0 |
| The sum of the 290 commits | 68,509 | 25,048 |
| The 15 commits that removed more than they added, net | | 970 |

The first two count a line that was moved or rewritten as removed. The last misses what a feature's own commit deleted, but it is the only one that shows code gone.
Most of it is the key search in archives (360 lines), seeds and arcs (256), and support for members on 0.3.0 and 0.4.0 (153).

**Wrong guess:** that better structure would save lines. Splitting the store added 394, recovery 956 and `session` 205. Early returns added about 480.

## What was done, and what stays

| | Outcome |
|---|---|
| `session` | Server choice, hedging, the timeout, downloads and the disk cache are five packages. Most of their tests still go through a session. |
| Takedowns | Two types with no I/O answer: `trust.Takedowns` for readers, and `takedown.Set` for stores. They differ on purpose: an old order with no objects refuses a file, and withdraws nothing. An export keeps its own list. |
| Erasure | It is the store's `eraser` and `withholder`, and no package. They change counts, packs and checkpoints under the store's locks, so a package would need most of the store exported. |
| The mirror's pollers | Four are now the two loops of `poll.go`. `askAfterNews` stays, since an offer wakes it and no timer. |
| Patches on upload; the second tar parser | Measured, and kept: [1.4 s against 10.5](group-commit.md#patches-on-upload-stay); [about 3 s against 4 to 6](key-search.md#the-second-tar-parser-stays). |
| Code for old programs | `refuseParts` is gone, and the planner no longer reads `Mesh`: that costs mirrors on 0.4.0 and followers of 0.3.0 only time. Mirrors still send `mesh`, for an origin on 0.5.0. Three guards stay. Without `lockOutOldRelease` a client on 0.3.0 could go back. Without `tooOld` or `requireAllObey` a mirror or member on 0.3.0 would hand out a taken-down file. The ration also keeps one case for a mirror that gives no number, as 0.4.0 does. |
| Errors | 479 shared conditions became 396 in the client, and then 316 with the servers. The lab's 43 became 26, or 1.1 in 1,000 lines. `net/http` has 1.2. Many of the rest are a parse with its range check, excuse one kind of error, or end an iterator. Some chain steps that share one clean-up. |
| Words | See below. |
| Repeated and dead code | A scan finds 60 pairs: 56 alike only in shape, and four that are field lists or a command's opening. Six packages had their own few lines for what `manifest.Split` and `Parent` do, and now call those. `deadcode` finds nothing that tests don't use. |

## Words

Each was renamed by type, not by text. No stored key, URL, flag or message changed, so `heir`, `spared`, `Carriers` and `/v1/peer/shown` live on there.

| Word | Keeps | Its other meanings are now |
|---|---|---|
| Claim | What a peer says, unverified | ack, reservation, assertion, owned, adopted |
| Pin | A reader's choice of version | `refKeeper` and `keep`, at the origin |
| Survey | Asking many servers | scan |
| Doubt | An unknown outcome; a ticket's fence check, which the protocol calls that | a log's taint, a distrusted pack |
| Hold | More time for a version; to have | pause, reserve |
| Overtaken | | stale, preempted, conflicted |
| Shown | Displayed, and a few local names | loss proofs, a peer's orders |
| Hunger, food, crumbs, deserted, barren, lumpy | | deficit, credit, loose bytes, cut off, stalled, bursty |
| Heir, parcel, testimony, liking, lookout | | successor, batch, verdict, affinity, poll |

**Not solved.** *Record* lost two meanings (a request's decision, a boot history) and keeps three: the command's, the working copy's and the formats'. Users see all three.
Calling a checkpoint's records rows was tried and undone, since its signed note has a `records` line. *Mark* is still both the file in memory and the plain verb.
*Governor*, *ticket*, *embargo* and *bulletin board* are the field's words, and *ration* is in the public protocol.

67 test files that were named for incidents now have the name of what they test. None moved to another package, so recovery is still tested mostly through `origin` and `e2e`.
