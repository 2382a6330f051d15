# A busy mirror passes its memory while it catches up

State: open

**Found by** a model that put together the loads which the manual allows one by one.

**How it showed.** A default mirror had 2,000 downloads, a checkpoint with 160,000 deleted write-once paths, and a version of 1.5 million files to fetch. Its own memory peaked at 208 and 221 MiB, and the collector never rested.

**Cause.** Only the readers' cache gives way to the rest. A profile with a third of those files had this alive at once, against a limit on the heap of 165 MiB:

| | MB |
|---|---|
| The connections: stacks 43, net/http's buffers 21, and requests 12 | 76 |
| Buffers for frames | 19 |
| The store's cache of nodes, and its index's table | 33 |
| The transfer | 14 |
| The runtime | 10 |

**What was done.** Downloads that wait for the CPU no longer hold a frame's buffer, and [a checkpoint is saved in little memory](large-checkpoint-passes-a-mirrors-memory.md). Neither shrinks the sum that stays alive by much. The case then still peaked at 216 MiB, on shared cores, and hadn't finished its transfer in 400 s.

**A second attempt,** by another model, had the store give way. Each row is one run of the case, on four cores that were shared.

| The store has | Peak, MiB | Live heap beside the stacks, MB |
|---|---|---|
| 32 MiB, as before | 208 to 221, in the earlier runs | |
| [A cache of nodes that shrinks to an eighth](../experiments/node-cache-gives-way.patch) when the heap is short | 208 | 99 to 111 |
| 8 MiB at all times, to see what could be won | 192 | 84 to 104 |

The first doesn't end the bug, and was dropped. The second passes the case, but only by also cutting the index's table and the comparison of trees to a quarter, for every mirror. Even so the collector ran ten times a second.

**What is left to try.** Those two could give way only under pressure, and a checkpoint's buckets could stay encoded. To turn downloads away would break the promise of 2,000.

**Meanwhile,** give such a mirror `memory = "300MiB"`.

**Test.** `TestKnownAMirrorsPartsFitItsMemoryTogether` in `internal/mirror` shows only the sum, and is expected to fail.
