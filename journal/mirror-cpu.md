# What a version costs a mirror in CPU

**The problem.** With 600 mirrors on 32 cores, 0.8.0's p99 was 3.9 s, and 0.7.0's 2.1. [An earlier profile](pushed-mirror-cost.md) had found nothing cheap to gain. On real relays the garbage collector also took up to 61% of the CPU. A model did this work.

**The target of 2.1 s is missed.** The gap went from about 1.85 times 0.7.0 to 1.5.

## Where it went

`perf record -e cpu-clock -g` ran over `slipway-lab fleet --mirrors 80` on six cores of a busy machine, at `cb1405f5`. These are shares of the 56 fast mirrors, which took 0.17 to 0.30 s a routine publish.

| Work | Share, % | Now |
|---|---|---|
| Hashing each object | 5.3 | |
| **Hashing it again** | 5.4 | Gone |
| Hashing each shred | 6.1 | |
| **Inverting the code's matrix** | 4.7 | Gone |
| Applying it, and decrypting | 3.6 | |
| Writing packs | 5.1 | |
| Rearranging, compacting and summarizing them | 9.7 | The first and last wait for a lull |
| Reading lanes | 7.9 | |
| Sending shreds | 7.7 | |
| Go's scheduler and monitor | 10.4 | |
| Timer interrupts, in which the lab's links run | 5.8 | |
| Collection | 2.9 | |
| Other requests, connections, periodic work and the rest | 25 | |

The earlier profile was flat because it was read by function. Read as a tree of callers, it had SHA-256 twice under `unpack`.

**The limit.** Hashing the objects and the shreds once each, decoding, decrypting and one write are 20% of that, or about 42 ms. Moving the bytes through the kernel once each way is about as much again.
So about 85 ms a mirror, and 420 fast ones need 1.1 s of 32 cores. 0.7.0 takes 90 to 210 ms, and has no shreds to hash.

## What changed

| Change | By itself |
|---|---|
| A pushed object is hashed once. The store verifies again whatever comes without its CRC, and the push left that out. So did followers' inboxes at the origin. | 5.4% of the profile |
| The decoder's weights come from Lagrange's formula, since this code is the values of a polynomial. The library still applies them, and the shreds are the same bytes. | 10 MB on one core: a leaf 31 ms to 4.8, a relay 20 to 13, in one run each of `BenchmarkDecodingARoutineChange` |
| Rearranging and summarizing begin after an arriving change has been synced. Summaries came at each full minute since the start, so in the lab at every mirror at once. | Not timed alone. It moves up to 6.5%, and saves little. |

    sudo slipway-lab fleet --count 5 --settle 8s --warm-up 3 --drain 5s --memory 85GB

| 600 mirrors on 32 cores, in turns; seeds 9201 to 9203 | 0.7.0 | 0.9.0, with the push's other changes |
|---|---|---|
| p50, s | 2.05, 2.11, 1.80 | 3.48, 2.80, 2.76 |
| p99, s | 3.39, 2.35, 2.09 | **5.26, 3.45, 3.13** |
| CPU a publish, ms: gigabit relay | 236, 219, 214 | 392, 358, 342 |
| Other relay | 122, 116, 100 | 167, 152, 143 |
| Leaf | 101, 96, 89 | 110, 141, 127 |
| The VM's wait for its host, s | 3, 4, 1 | 19, 5, 2 |

0.8.0 wasn't in these turns. [In its own](release-0.8-speed.md#the-fleet) it had 3.9 to 4.2 s where 0.7.0 had 2.05 to 2.2, with 383 to 401 ms at a gigabit relay and 156 to 160 at a leaf.

## What stands in the way

A pushed mirror receives a fifth more bytes, hashes them twice, and handles them 14 kB at a time: the average mirror made 2,300 reads and 630 writes, and was switched in 1,600 times, for each publish. No row that is left can lose more than a few percent.

| Not built | At most | Why not |
|---|---|---|
| Read all lanes on one beat of 10 ms | 6% | Each hop of a quiet publish would wait for it. |
| Move only the nodes out of a mixed pack | 2% | Every pack would have dead space for a takedown to search. |
| Lanes without HTTP's chunks, and larger reads | 2% | |
| Take no pushes while short of CPU | Probably most of the gap | Holders and followers would disagree about it on real hosts, which are busy in spells. With pushes off, 112 mirrors on six busy cores had a p50 of 2.2 s, against 3.3 with them and 0.7.0's 2.5, in one run each. |

A small publish costs a mirror with 2 million files about 12 ms, and that profile is flat too: waking up is 16%, and checking signatures about 7%.
For about 40 s after a first copy of that tree, a mirror spends a quarter of a core on looking for scattered files. That happens once.

## The collector

One relay with 2 million files had its readers' cache filled, and was given 1,500 lanes. For 20 s it then took 10 MB every 2 s, among about 30 small publishes a second. Each build ran once, on six busy cores.
The second had been restarted, so it had about 10 MB less of cached nodes.

| | Before | After |
|---|---|---|
| Versions | 576 | 703 |
| CPU, s | 52.4 | 11.3 |
| Collections | 585 | 12 |
| Their share of the CPU | 60% | 4% |
| The readers' cache, MB | 59 | 10 |
| Peak memory, MiB | 214 | 189 |

The live heap had reached the runtime's goal, so each collection began as the last ended. By its own rule the cache should have had 8 MiB beside that many connections, but it shrank only when it was used, and other mirrors don't use it.
The push's 32 MiB had never been taken out of anything.

| Option | Outcome |
|---|---|
| Subtract the shreds too, and look every second | Another guess, which misses patches, the index's table and outgoing connections. |
| Raise the limit when the collector is busy | The mirror would pass its `memory`. |
| **After each collection, give the cache what the live heap and the stacks leave** | Chosen. An eighth of the limit is left for the runtime, and 45 MiB for garbage. |

## A fleet that is starved

With 90 mirrors on one core, about two fifths of the profile was connections being opened and closed. [Those were lanes](bugs/fleet-short-of-cpu-is-slow.md).
