# Overload at full size

## The questions

Six to sixteen mirrors on one machine show a push that collapses, and a first copy in which nodes starve content. They don't show these, which need about 200 mirrors on 100 machines and 2 million files.

1. Where do the other 300 s of a cold start go? On one machine mirrors copy twice as fast.
2. Where does the time go at 70 small publishes a second, and at 10 MB each second, before and after the changes?
3. Does a routine publish stay as quick, and does an origin in three regions meet its targets?

## The method

[The scripts](experiments/full-size) of [the earlier tables](where-the-time-goes.md), with the layout `overload`: 200 mirrors of the Internet fleet on 101 VMs with 256 cores, CUBIC and 1,500-byte packets.
There are 48 gigabit relays, 12 gigabit leaves, 108 mirrors on 100 Mbit/s and 32 on 10. Half of the 168 fast ones are in `asia`. The origin has three nodes side by side, and clients open 32,000 sessions an hour.
The tree has 2 million files, of which a mirror fetches 2.2 GB. A model ran everything.

**Less than full size:** the files have a tenth of the stand-in's bytes, and there are 200 mirrors, not 600. The VMs' network is tunnelled, which takes over half of a relay's CPU, and their processors differ by up to two times.

| The limit, s | | How it is counted |
|---|---|---|
| A routine publish of 10 MB | 1.1 | [As before](where-the-time-goes.md#the-limit). One each second fills 85% of a 100 Mbit/s link. |
| A storm: 32 publishers add 20 kB each without pause | 0.5 | The acknowledgement's 0.3, and the path. It fills a sixth of that link. |
| A cold start | 175 | 2.2 GB at 100 Mbit/s |

## The first table: `cb1405f5`

Times are in s, at the 168 fast mirrors. A phase has three: when half of the machines had finished it, when 90% had, and when the last had. Each is the median over the publishes.

| | Routine: 14, 4 s apart | One each second: 40 | Storm: 3,124, 104 a second | Cold start |
|---|---|---|---|---|
| **Took: p50; p99** | **1.41; 1.74** | **1.51; 6.60** | **18.6; never** | **The last: 577** |
| The limit | 1.1 | 1.1 | 0.5 | 175 |
| Committed and acknowledged | 0.28 | 0.29 | 0.29 | |
| The mirror has heard of it | 0.36, 0.41, 0.61 | 0.41, 0.50, 0.69 | 0.34, 0.43, 0.52 | |
| First shred | 0.33, 0.35, 0.37 | 0.38, 0.75, 1.42 | 0.41, 1.12, 7.13 | |
| Last shred | 1.24, 1.33, 1.43 | 1.31, 1.87, 2.43 | One pair in eight had enough | |
| Stored | 1.36, 1.49, 1.71 | 1.45, 2.08, 4.99 | One pair in 280 | |
| **A reader is served** | **1.42, 1.55, 1.77** | **1.52, 2.55, 7.54** | **20.0, 25.6, never** | **564, 575, 577** |
| *A 100 Mbit/s mirror's time up to the 90%* | | | | |
| Waiting for the origin and the path | 21% | 20% | 1% | |
| Receiving shreds | 61% | 39% | 0.2% | |
| Computing: decoding and storing | 7% | 5% | 0 | |
| Asking, or waiting for a later version | 3% | 6% | 77% | |
| On disk; done, and waiting for others | 0.4%; 7% | 0.2%; 30% | 0; 22% | |
| *Cores up to the 90%: user; kernel; stolen; waiting for the disk; idle* | | | | |
| Holders' hosts (for the cold start, `asia`'s gigabit ones), % | 17; 43; 9; 0.2; 31 | 21; 56; 12; 0.1; 12 | 31; 33; 7; 0.1; 29 | 21; 23; 3; 0.1; 54 |
| Hosts of three 100 Mbit/s mirrors, % | 19; 41; 3; 0.5; 37 | 18; 49; 2; 0.2; 31 | 13; 23; 1; 0.1; 64 | 23; 32; 2; 0.2; 42 |
| Such a host receives, MB/s of 37 | 24 | 36 | 7 | 12 |
| A relay's open files: median; most | 771; 978 | 704; 923 | 2,550; 4,783 | |
| The origin's copies | 4.5 | 4.4 | 10.4 | 4.3 |
| *Why the slowest 1% were last* | A slower machine: 75% had lost over 15% of their time | `asia`'s, and 62% had left the push | Holders in `us` that had not caught up 30 s after the last publish | All ended together |

None of 1,583 client sessions failed.

- **The quiet publish is at 1.3 times its limit.** We leave it alone.
- **In the storm machines mostly waited.** Mirrors heard of each version in 0.3 s, and then served one in 550. So the fault is in how they coordinate.
- **One each second is at the links' limit,** and a mirror that slips once loses the push and falls seconds behind.
- **In the cold start the links were a third full and the hosts half idle,** and each region moved at one pace.

## What changed

| Change | Entry |
|---|---|
| A burst spreads in steps, and a mirror that is behind leaves the push | [Steps](steps.md) |
| A first copy of small files keeps its links busy | [The cold start](cold-start.md) |
| Witnesses are told while a push ends, and fewer of them in a burst | [Witnesses](witnesses-in-a-burst.md) |
| A version takes a mirror less CPU, and the collector far less | [CPU](mirror-cpu.md) |
| A far leader pushes to every region, and is replaced sooner | [Lanes](lanes-at-every-node.md), [failover](far-failover.md) |

Each has what its parts gain by themselves, mostly on one machine. On real machines only the cold start's were timed apart.

## The second table: `285f507e`

The same machines, 100 minutes later, with a new tree of the same size.

| | Routine: 14, 4 s apart | One each second: 40 | Storm: 2,963, 99 a second | Cold start |
|---|---|---|---|---|
| **Took: p50; p99** | **1.33; 1.73** | **1.96; 2.73** | **0.57; 0.94** | **The last: 328** |
| The limit, and the p99 over it | 1.1; 1.6 times | 1.1; 2.5 times | 0.5; 1.9 times | 175; 1.9 times |
| Committed and acknowledged | 0.29 | 0.35 | 0.32 | |
| The mirror has heard of it | 0.37, 0.43, 0.50 | 0.83, 0.87, 1.03 | With its step | |
| First shred | 0.35, 0.38, 0.40 | 0.84, 0.87, 0.91 | | |
| Last shred | 1.23, 1.36, 1.53 | 1.74, 1.85, 2.05 | | |
| Stored | 1.32, 1.48, 1.73 | 1.83, 2.00, 2.26 | | |
| **A reader is served** | **1.34, 1.50, 1.75** | **2.01, 2.16, 2.48** | **0.57, 0.65, 0.84** | **249, 287, 328** |
| *A 100 Mbit/s mirror's time up to the 90%* | | | | |
| Waiting for the origin and the path | 22% | 35% | 1% | |
| Receiving shreds | 62% | 39% | 0.2% | |
| Computing: decoding and storing | 6% | 4% | 0 | |
| Asking, or waiting for the version that ends its step | 1% | 17% | 86%, with the acknowledgement | |
| On disk; done, and waiting for others | 0.3%; 9% | 0.2%; 5% | 0; 12% | |
| *Cores up to the 90%: user; kernel; stolen; waiting for the disk; idle* | | | | |
| Holders' hosts (for the cold start, `asia`'s gigabit ones), % | 14; 38; 8; 0.1; 39 | 15; 44; 9; 0.1; 32 | 12; 24; 2; 0.2; 63 | 27; 32; 5; 0.2; 36 |
| Hosts of three 100 Mbit/s mirrors, % | 15; 38; 4; 0.2; 43 | 16; 44; 5; 0.3; 35 | 15; 23; 4; 0.5; 58 | 34; 43; 8; 0.1; 15 |
| Such a host receives, MB/s of 37 | 25 | 30 | 9 | 23 |
| A relay's open files: median; most | 619; 792 | 606; 796 | 613; 793 | |
| The origin's copies | 4.5 | 3.6 | 6.2 | 3.2 |
| *Why the slowest 1% were last* | A slower machine: 75% had lost over 15% of their time | `asia`'s, with versions in the middle of a step | `asia`'s, the same | Mirrors that share a host, whose cores were full |

None of 1,638 client sessions failed. The phases before "served" count only the versions that ended a step.

## The origin in three regions

These ran `74a5370c` on the same mirrors, with 2,000 files, and release day's 500. That had a third of its clients. Each is one run. 0.8.0's had 600 mirrors on other machines, so part of the gain may be the size.

| p99, s | 0.8.0 | Now | Target |
|---|---|---|---|
| Quiet: 12 publishes | 2.59 | 1.76 | 2.0 |
| The leader killed in mid-upload, twice | 3.29, 3.28 | 3.29, 3.35 | 3: **missed** |
| Frozen, twice | 5.48, 5.43 | 4.06, 3.19 | 3.5: **missed** |
| Release day's fixes, with servers killed | 5.55 | 3.25 | 3: **missed** |
| The struck fix is acknowledged | 4.4 | 2.04 | |
| The origin's copies when quiet | | 5.6 | 5: **missed** |

On release day none of 9,214 sessions of Slipway's own failed, nor of 9,244 stock ones.

## In turns with 0.8.0

The same machines, with 2,000 files, and `285f507e`. Each turn began 7 s after a restart of every server.

| p50; p99, s | 0.8.0 | 0.9.0 |
|---|---|---|
| 6 routine publishes | 1.35; 1.84. 1.34; 1.78. 1.33; 1.93 | 1.35; 1.60. 1.39; 1.90. 1.29; 1.83 |
| 30, one each second | 1.43; 4.70. 1.38; 7.03. 1.37; 4.81 | 1.95; **3.16**. 1.97; 2.79. 1.86; 2.69 |
| A storm of 20 s | 12.5; 29.4. 15.3; 29.1. 8.4; 22.9 | 0.60; 1.19. 0.55; 0.93. 0.53; 0.90 |
| Its publishes a second | 90 to 98 | 108 to 118 |
| A relay's most open files in it | 4,244 to 4,878 | 592 to 668 |
| The origin's copies in it | 11.2 to 11.8 | 5.8 to 6.3 |

0.8.0 did better at one each second than the 12.9 s of an earlier run, which had other machines and 50 publishes.

**With and without the pace for bytes,** 10 MB each second, in turns:

| p50; p99, s | With | [Without](experiments/steps/no-pace-for-bytes.patch) |
|---|---|---|
| 2,000 files | The three above | 1.31; 2.42 |
| 2 million, 11 s after a restart | 1.95; 3.31. 1.94; 3.13 | 1.32; 3.27. 1.32; 3.07 |

So at this load the pace costs the median 0.6 s and buys no tail. It stays because it bounds what the origin pushes when changes come faster than the links carry them, and that load was not run without it.
It is a close call. A pace of about 11 MB/s might keep both, and is untried.

## What stands in the way

| | The measurement | What might move it |
|---|---|---|
| **A first copy of small files is bound by CPU.** | Hosts of three mirrors were 15% idle, and a thread waited for a core 70% of the time. Gigabit mirrors, which had more cores each, ended by 257 s. | [Serving recent objects from memory](cold-start.md#what-stands-in-the-way) |
| **10 MB each second waits for its step.** | A mirror hears of it after 0.83 s, against 0.41 before. The p99 passed 3 s in three runs of six. | A pace that the origin learns from the fleet |
| **A lost far leader costs an election and a new upload.** | The acknowledgement takes 2.5 to 3.3 s, and the fleet only 0.6 to 0.85 more. | See [failover](far-failover.md). |
| **600 mirrors on 32 cores are short of CPU.** | [3.1 to 5.3 s](mirror-cpu.md#what-stands-in-the-way), where 0.7.0 has 2.1 to 3.4 | No pushes while a host is short of CPU |

## Our mistakes

- **One cold start is void.** Its files reached the hosts after the plan should have begun, so two steps ran at once.
- **The turns' clients outlasted their servers** by 4 s, so 370 of 7,507 sessions failed, with both releases. All of those ended after the script had killed the servers. None mixed versions or went back.
- **The first release day had no stock clients.** The script gave the redirectors no secret, which they now need.
- **The first tables lacked a quarter of the mirrors,** since the loader took a CPU profile for a trace. They were made again.
- **Two builds for the cold start ran on 2 million files, and neither gained.** A tree of 600,000 showed the same in a third of the time.
