# Less code, and plain words

**The problem.** A model's review of 0.5.0 found large types behind small files, words with four meanings, and errors tested together with other logic.
It estimated that about 5,000 lines could go. Models did the work below, beside 0.6.0's features.

**The result.** The largest types and packages have been split, but there is not less code. The product grew by half, and commits that only took code away saved under 1,000 lines.

## The counts

Product code is the Go in `cmd/slipway`, `client` and `internal`, without tests, their helpers and `fleetsim`. `experiments/less-code/counts.go` counts it.
For 0.5.0 it gives the review's own figures for files, functions, types and errors.

| | 0.5.0 | 0.6.0, shortly before its release |
|---|---|---|
| Lines; files; packages | 79,077; 596; 52 | 119,446; 926; 83 |
| The longest file | 457 | 486 |
| Functions; their median; those over 60 lines | 4,139; 9; 16 | 6,429; 9; 17 |
| Conditions that `err` shares; in 1,000 lines | 452; 5.7 | 396; 3.3 |
| Files that speak of takedowns or withdrawing | 119 | 200 |
| Lines in `origin`, `serve` and `session`, without their subpackages | 7,766; 5,485; 5,092 | 9,493; 5,146; 4,446 |

| Fields, mutexes and methods | 0.5.0 | 0.6.0 |
|---|---|---|
| `store.Store`, without the methods of the parts that it embeds | 53, 8, 203 | 25, 0, 36 |
| `replica.Replica` | 24, 0, 131 | 25, 0, 137 |
| `serve.Server` | 16, 0, 93 | 18, 0, 132 |
| `schedule.Scheduler` | 11, 0, 48 | 22, 0, 118 |
| `state.State` | 5, 0, 58 | 7, 0, 114 |
| `mirror.Mirror` | 15, 0, 61 | 20, 0, 85 |
| `session.Session` | 14, 0, 66 | 15, 0, 72 |
| `origin.replica` | 21, 3, 52 | 26, 3, 68 |
| `publish.Publisher` | 22, 0, 65 | 25, 0, 61 |

## Lines removed

All three figures are from `git` with `-M --shortstat` over the product code, from 0.5.0 (9129fd3) on.

| Method | Added | Removed |
|---|---|---|
| One diff between the releases | 56,959 | 16,590, a fifth of 0.5.0 |
| The sum of the 234 commits | 61,741 | 21,372 |
| The 12 commits that removed more than they added, net | | 949 |

The first two count a line that was moved or rewritten as removed. The last misses what a feature's own commit deleted, but it is the only one that shows code gone.
Most of it is the key search in archives (360 lines), seeds and arcs (256), and support for members on 0.3.0 and 0.4.0 (153).

**Wrong guess:** that better structure would save lines. Splitting the store added 394, recovery 956 and `session` 205. Early returns added 243.

## What was done, and what stays

| | Outcome |
|---|---|
| `session` | Server choice, hedging, the timeout, downloads and the disk cache are five packages. Most of their tests still go through a session. |
| Takedowns | Two types with no I/O answer: `trust.Takedowns` for readers, and `takedown.Set` for stores. They differ on purpose: an old order with no objects refuses a file, and withdraws nothing. An export keeps its own list. |
| Erasure | It is the store's `eraser` and `withholder`, and no package. They change counts, packs and checkpoints under the store's locks, so a package would need most of the store exported. |
| The mirror's pollers | Four are now the two loops of `lookout.go`. `askAfterNews` stays, since an offer wakes it and no timer. |
| Patches on upload; the second tar parser | Measured, and kept: [1.4 s against 10.5](group-commit.md#patches-on-upload-stay); [about 3 s against 4 to 6](key-search.md#the-second-tar-parser-stays). |
| Code for old programs | Four small pieces stay. Without `lockOutOldRelease` a client on 0.3.0 could go back. Without `tooOld` and `Mesh` a mirror on 0.3.0 would be listed during a takedown, or made a relay. `refuseParts` keeps the public protocol working for 0.4.0. |
| Errors | 479 shared conditions became 396, in the client, the working copy and the formats. The servers and `publish` are still to do. `net/http` has 1.2 in 1,000 lines. Many of the rest are a parse with its range check, or excuse one kind of error. |
| Words | Scrap, shred, census, shelf and courtesy are gone, but for three stored keys. A working copy has dirty paths and leftovers, not marks and spared paths. *Record*, *claim*, *pin*, *hold*, *shown*, *doubt* and *overtaken* still have several meanings, and *survey* has two. |
| Repeated and dead code | A scan finds 60 pairs: 56 alike only in shape, and four that are field lists or a command's opening. Five packages still have their own few lines for what `manifest.Split` does. `deadcode` finds nothing that tests don't use. |
