# Where the time goes

## The questions

One machine runs out of cores at about 48 mirrors of the Internet fleet, and the push had met only 238 real ones. The first three questions need the headline's 600, which take 256 machines.

1. In which phase, and on what, does a publish spend its time at full size? Why are the last mirrors last?
2. Does 0.8.0 meet its targets there: quiet, with relays and the leader frozen, and with the origin in three regions?
3. Does release day hold with stock clients and three redirectors, when servers freeze and when they are killed?
4. Do 2,000 mirrors keep a small change under 2.5 s, each origin node under 3,000 sockets, and a cold start to five copies? On 32 cores they run out of CPU, so this takes 25 machines of eight.
5. What does each fix gain by itself? The tail is in `asia`, so 229 mirrors on 111 machines will do: all of its fast ones, and a quarter of the others.

## The method

[The scripts](experiments/full-size) put the [Internet fleet](../docs/internals/lab.md#the-internet-fleet) of 600 mirrors on 256 VMs with 647 cores, with CUBIC and 1,500-byte packets.
A throwaway trace notes each phase in the publisher, the origin and the mirrors, and every host's counters are read from `/proc` every 50 ms. A model ran everything.

**Less than full size:** the tree has 200,000 files in 0.2 GB, a tenth of the stand-in's paths and a hundredth of its bytes, with the whole 32 MB index. Release day has 500 files and an index of 1 MB, and its clients come from six addresses.
The VMs' network is tunnelled, which takes about 60% of a relay's CPU. They share their hosts, and lose about a tenth of their time to them while a change spreads.
**The two tables are from different sets of machines,** and the first set lost more: 15% against 9%. So only [the turns](#each-fix-by-itself) show what a fix gains.

## The limit

| For a 100 Mbit/s mirror in `asia`, s | Routine, 10 MB | Small, 0.2 to 0.4 MB |
|---|---|---|
| The upload at 1 Gbit/s, and coding | 0.10 | 0.01 |
| The path: 75 ms, and two hops of 20 | 0.115 | 0.115 |
| The shreds, with their headers, at 12.5 MB/s | 0.85 | 0.03 |
| Decoding, storing and syncing | 0.03 | 0.01 |
| **The limit** | **1.1** | **0.17** |

A region's gigabit relays could send all its copies in 0.6 s, so the mirror's own link is the bound. With the origin in three regions the limit is the same, since the commit runs beside the push.

## The first table: `7ad798f1`

Times are in s from when the publish was due, at the 420 mirrors of 100 Mbit/s or more. A phase has three: when half of the machines had finished it, when 90% had, and when the last had. Each is the median over the publishes.

| | Routine: 30 publishes | Small: 15 | Release day's routine fixes, servers killed: 10 |
|---|---|---|---|
| **Took: p50; p99** | **1.56; 2.46** | **0.30; 1.01** | **2.36; 4.63** |
| The limit | 1.1 | 0.17 | 1.1 |
| The publisher has scanned; has uploaded | 0.10; 0.28 | 0.07; 0.10 | 0.20; 0.51 |
| The origin's three nodes have coded | 0.35, 0.40, 0.43 | 0.13, 0.15, 0.19 | 0.60, 0.76, 1.08 |
| Committed and acknowledged | 0.38 | 0.17 | 0.78 |
| First shred | 0.42, 0.46, 0.54 | 0.19, 0.23, 0.27 | 0.78, 1.15, 1.49 |
| Last shred | 1.41, 1.60, 2.11 | 0.27, 0.33, 0.46 | 2.16, 2.39, 3.19 |
| Decoded | 1.44, 1.64, 2.26 | 0.28, 0.33, 0.46 | 2.19, 2.42, 3.20 |
| Stored | 1.52, 1.73, 3.56 | 0.29, 0.35, 0.67 | 2.29, 2.69, 5.21 |
| Synced and offered | 1.53, 1.74, 3.69 | 0.29, 0.36, 0.69 | 2.32, 2.75, 5.35 |
| **A reader is served** | **1.54, 1.74, 3.70** | **0.30, 0.37, 0.76** | **2.34, 2.79, 5.37** |
| *A 100 Mbit/s mirror's time up to the 90%* | | | |
| Waiting for the publisher and the origin | 22% | 36% | 27% |
| Waiting for the path | 4% | 16% | 6% |
| Receiving shreds | 58% | 23% | 42% |
| Computing: decoding and storing | 4% | 5% | 4% |
| Asking for what no push brought | 0.3% | 1% | 5% |
| On disk: the sync | 0.3% | 1% | 1% |
| Answering the reader; done, and waiting for others | 0.4%; 11% | 2%; 17% | 0.3%; 16% |
| *Cores up to the 90%: user; kernel; stolen; waiting for the disk; idle* | | | |
| Holders' hosts, % | 14; 37; 13; 0.1; 36 | 9; 19; 9; 0.1; 64 | 15; 43; 13; 0.1; 29 |
| Hosts of three 100 Mbit/s mirrors, % | 11; 28; 12; 0.2; 49 | 8; 13; 9; 0.3; 70 | 11; 32; 16; 0.5; 41 |
| The origin's, % | 8; 19; 19; 0.1; 53 | 11; 19; 12; 0.2; 59 | 13; 22; 8; 0.2; 56 |
| A holder: its uplink is sending; some thread waits for a core | 45%; 49% | 12%; 23% | 56%; 55% |
| *Client sessions: typical; slowest 1%* | | | |
| In `eu` | 0.75; 3.7 | 0.75; 4.0 | 0.22; 0.95. Stock: 1.7; 9.2 |
| In `us` | 0.95; 4.4 | 0.69; 4.2 | 0.28; 0.97. Stock: 1.7; 10.1 |
| In `asia` | 1.37; 5.7 | 1.07; 5.5 | 0.54; 1.74. Stock: 2.0; 14.3 |
| *Why the slowest 1% were last* | | | |
| A slower machine: over 15% of its time was stolen (and of all pairs) | 95% (36%) | 75% (27%) | 93% (39%) |
| It gave up its push, or was resting from pushes (and of all pairs) | 37% (0.4%) | 2% | 79% (10%) |
| It waited for a slow publisher or origin | 37% | 97% | 12% |

No session failed. Returning clients' p99 in the routine run was 1.8 to 2.8 s, so most of the slowest 1% are new ones, which read the whole index.

### What it says

- **Up to the 90%, mirrors are receiving, and the median is 1.4 times the limit.** Their links are full for seven eighths of that phase. It takes 0.97 s in `eu`, and 1.05 and 1.12 s in `asia` and `us`, whose relays are out of CPU at about 50 MB/s. The disk is nothing.
- **A mirror needed 771 shreds, where 726 would do.** Every slot went through the six groups in the same order, so the last group was always behind.
- **The tail is slower machines, and our own rules made it longer.** One host was half of the slowest 1%. Its mirrors gave up two pushes, rested from them, and then took 2.5 to 4 s to ask for each change.
  With a tenth of the relays frozen the p99 was 3.3 s, and 2.2 to 2.5 among mirrors that kept to their push. Some gave up with 697 and 759 shreds in hand. After a minute of freezes, 29 of `asia`'s 84 were resting.
- **Three publishes in 30 were 0.4 to 0.7 s late everywhere,** while the publisher's own host lost 38 to 59% of its time.
- The small change's p99 is its first publish, which the lab began 0.6 s late. The other 14 had 0.43 to 0.65 s.
- **With the origin in three regions,** the publisher waits 0.2 s for its ticket, and `asia`'s node has the tree 0.45 s after the leader. When `eu`'s node came back during a fix, ten of its holders had lanes at no node at all.

## Each fix by itself

229 mirrors on 111 machines, with 32,000 sessions an hour. Each program lacked one change, and they took turns on the same data. A turn has 8 quiet publishes, and 7 with a tenth of the relays frozen.
The leader's host once lost 71% of its time, so these times are in ms from when the origin had coded the change.

| Two turns each | With all | Without even groups | Without [patience](coded-push.md) |
|---|---|---|---|
| Shreds until a mirror has enough | 750, 749 | 766, 765 | 749, 748 |
| Quiet: a 100 Mbit/s mirror receives for | 957, 957 | 969, 976 | 954, 949 |
| Quiet: p50; p99 | 1,087, 1,072; 1,493, 1,537 | 1,078, 1,082; 1,581, 1,467 | 1,075, 1,054; 1,375, 1,344 |
| Frozen: p50; p99 | 1,210, 1,194; 1,855, 1,697 | 1,260, 1,207; 1,808, 1,946 | 1,180, 1,161; 1,952, 1,701 |
| Frozen: pushes given up, of 1,080 | 0, 0 | 1, 3 | 14, 9 |

- **Neighbouring slots begin with different groups.** That saves 16 shreds and about 15 ms of receiving, which is lost in the noise of the whole lag. The simulator had promised 40 ms.
- **Giving up a push only when asking would be quicker** ends the give-ups, but at this size they cost no p99 that we can see. At 600 the frozen p99 went from 3.3 s to 2.55, with other machines and with slow mirrors that no longer passed for fast ones.
- **A holder keeps lanes at the origin while its nearest node returns.** It had chosen the nearest nodes by one record, and dropped the silent ones by another, which could leave none. It also went back to a node that had yet to catch up.
  In one turn each, `eu`'s median in the publish at which its node came back fell from 3.89 s to 2.42, and in the next two from 2.78 and 2.45 to 2.08 and 1.66.
- **A mirror waits for a key while its shreds arrive.** Once in ten fixes, `asia`'s holders stopped waiting 12 to 150 ms too soon, and fetched everything twice. It was timed only together with the last.
  We also doubled the wait for a bundle that hasn't begun, and took that back: a restarted fleet then waited for bundles that never came. A mirror that has just started now waits for none.

## The second table: `35c31db3`

| | Routine: 100 publishes | Small: 20 | Release day's routine fixes, servers killed: 9 |
|---|---|---|---|
| **Took: p50; p99** | **1.46; 1.84** | **0.26; 0.38** | **2.32; 5.68** |
| The limit | 1.1 | 0.17 | 1.1 |
| The publisher has scanned; has uploaded | 0.08; 0.22 | 0.07; 0.10 | 0.24; 0.75 |
| The origin's three nodes have coded | 0.28, 0.31, 0.37 | 0.12, 0.14, 0.15 | 0.80, 1.18, 1.46 |
| Committed and acknowledged | 0.30 | 0.15 | 1.22 |
| First shred | 0.34, 0.38, 0.41 | 0.19, 0.22, 0.24 | 0.94, 1.50, 1.53 |
| Last shred | 1.33, 1.47, 1.77 | 0.23, 0.29, 0.31 | 2.01, 2.43, 3.02 |
| Decoded | 1.36, 1.50, 1.84 | 0.23, 0.29, 0.31 | 2.05, 2.47, 3.13 |
| Stored | 1.42, 1.57, 1.94 | 0.25, 0.31, 0.41 | 2.24, 2.64, 4.07 |
| Synced and offered | 1.43, 1.57, 1.97 | 0.25, 0.31, 0.43 | 2.28, 2.71, 4.10 |
| **A reader is served** | **1.44, 1.58, 1.99** | **0.26, 0.32, 0.43** | **2.29, 2.74, 4.10** |
| *A 100 Mbit/s mirror's time up to the 90%* | | | |
| Waiting for the publisher and the origin | 18% | 38% | 36% |
| Waiting for the path | 4% | 18% | 5% |
| Receiving shreds | 65% | 19% | 36% |
| Computing: decoding and storing | 4% | 5% | 5% |
| Asking for what no push brought | 0.1% | 1% | 5% |
| On disk: the sync | 0.4% | 1% | 1% |
| Answering the reader; done, and waiting for others | 0.6%; 8% | 2%; 17% | 0.3%; 12% |
| *Cores up to the 90%: user; kernel; stolen; waiting for the disk; idle* | | | |
| Holders' hosts, % | 16; 43; 12; 0.1; 30 | 9; 17; 3; 0.2; 70 | 15; 43; 9; 0.1; 33 |
| Hosts of three 100 Mbit/s mirrors, % | 12; 32; 7; 0.2; 50 | 8; 11; 3; 0.3; 77 | 12; 38; 6; 0.5; 44 |
| The origin's, % | 9; 21; 15; 0.2; 55 | 12; 20; 6; 0.3; 62 | 12; 22; 11; 0.2; 55 |
| A holder: its uplink is sending; some thread waits for a core | 51%; 56% | 9%; 20% | 52%; 53% |
| *Client sessions: typical; slowest 1%* | | | |
| In `eu` | 0.82; 3.8 | 0.75; 3.9 | 0.21; 0.88. Stock: 1.7; 21.7 |
| In `us` | 0.92; 4.3 | 0.75; 3.5 | 0.28; 0.97. Stock: 1.5; 12.2 |
| In `asia` | 1.42; 5.7 | 1.21; 4.9 | 0.35; 1.26. Stock: 1.8; 13.9 |
| *Why the slowest 1% were last* | | | |
| A slower machine: over 15% of its time was stolen (and of all pairs) | 90% (19%) | 50% (9%) | 50% (17%) |
| It gave up its push, or had none (and of all pairs) | None (none) | None | None (6%) |
| It waited for a slow publisher or origin | 15% | 5% | 92%: the leader was killed |

The routine p99 is 1.7 times the limit, and the small change's 2.2 times. In all 42,000 routine pairs no mirror gave up a push.

### The targets

One run each, on the second table's machines.

| p99 with 600 mirrors, s | First table's run | Second's | Target |
|---|---|---|---|
| Routine | 2.46 | **1.84** | 1.5: **missed** |
| Small | 1.01 | **0.38** | 0.6 |
| Another tenth of the relays frozen for 4 s in each of 12 publishes | 3.33 | **2.55**, or 1.39 times routine | 1.15 times: **missed** |
| The leader and a tenth frozen for 20 s in mid-upload, three times | 3.9, 5.2, 5.5 | **2.7, 3.8, 3.4** | 2.2: **missed** |
| The three publishes after each | 2.8 to 4.5 | **1.73 to 2.20** | 1.6: **missed** |
| The origin in three regions, with 2,000 files: 12 publishes | Void | **2.59**, with a p50 of 1.93 | 1.7: **missed** |
| Its leader killed in mid-upload, twice; frozen, twice | Void | **3.29, 3.28; 5.48, 5.43** | 2.5; 3: **missed** |
| The origin's copies: routine; a cold start | 5.05 | **5.11**; 4.4 | 5: **missed**; met |
| The most open files at an origin node: quiet; on release day | 2,195; 3,788 | 2,269; 5,907 | |

0.7.0 took turns with it on the same machines, each with its own tree of 2,000 files. A turn has 8 routine publishes, 4 s apart, soon after a restart. Only 0.8.0 had the trace.

| Three turns each | 0.7.0 | 0.8.0 |
|---|---|---|
| p50, s | 2.55, 1.73, 1.90 | 1.45, 1.43, 1.45 |
| p99, s | 3.46, 2.36, 2.96 | **1.75, 1.94, 2.21** |
| The origin's copies | 3.7 to 4.2 | 5.4 to 5.5 |
| CPU a publish, s: gigabit relay; leaf | 0.33; 0.17 | 0.58; 0.26 |
| Memory, MiB: gigabit relay; leaf | 95 to 106; 65 to 68 | 140 to 157; 113 to 124 |

In 0.7.0's first turn acknowledgements took 1.3 s, against 0.4 in its others. We don't know why.

| Release day, p99 in s | Killed, `7ad798f1` | Killed | Frozen | Target |
|---|---|---|---|---|
| Builders are acknowledged | 34 | 35 | 28 | |
| From spreading to landing | 136 | 128 | 119 | |
| Fixes at running mirrors; without the struck fix | 4.39; 4.32 | **5.55**; 3.86 | **4.82**; 3.37 | 3: **missed** |
| The struck fix is acknowledged | 2.9 | 4.4 | 3.7 | |
| Fixes at all 420, the struck ones too | 5.4 | 5.8 | 10.4 | |
| The release where it was held (mirrors) | 1.16 (387) | **0.98** (414) | **1.16** (405) | 3 |
| The release at all 420 | 14.4 | 1.02 | 16.1 | |
| The origin's copies | 4.4 | 4.2 | 4.0 | 5 |
| Slipway's own sessions that failed | 0 of 26,015 | 0 of 28,437 | 0 of 28,295 | 0 |
| Stock sessions that failed | 0 of 26,185 | 1 of 28,383 | 3 of 28,618 | Under 0.1% |

No session mixed versions or went back, nothing staged was seen early, and each release had every file. The frozen run was a second release on the killed run's data, so its slow mirrors were still fetching the first.
Its three failures took over the lab's two minutes. In the killed run we stopped the servers while stock sessions were under way: that was its one failure, and at least one more in `eu` has no record.

On one machine, with 8 mirrors and a quarter of the clients, a frozen run counted and a killed one didn't. Its seed made a large archive popular, the mirrors' uplinks filled, and 8 of 2,117 stock sessions timed out.

**2,000 mirrors** ran `cc4c4dd5`, 80 to a machine of eight cores, with the regions' delays and no loss or clients. Twenty small changes had a p50 of 0.79 s and a p99 of **3.11, against 2.5**, with the hosts' cores full.
The leader held 2,650 sockets, and 3,400 in the cold start, against 3,000. In that start's 45 s the origin sent 429 MB, check-ins included: **about 16 copies** of the tree, against 5.

## What stands in the way

| | The measurement | What might move it |
|---|---|---|
| **The push begins only when the upload has ended.** | 0.28 s, of which the upload is 0.14 after the scan, and coding 0.05 | Coding groups as they arrive, which is another format |
| **Gigabit relays are out of CPU.** | Each sends 5.2 copies, and `us` receives for 1.09 s where `eu` takes 0.99. Meanwhile a 100 Mbit/s relay sends 0.05 copies. | Their 216 uplinks would add about a fifth. |
| **A mirror on a slow host is slow.** | Nine tenths of the slowest 1% had lost over 15% of their time, and half on average. | Only less CPU, and most of it is the tunnel's |
| **A thawed relay stays demoted** for 15 s, or a minute the second time. | After a minute of freezes `asia` had 16 of its 24 gigabit relays at work, and its median had gone from 1.49 s to 2.27. | Trusting a relay again as soon as it is heard |
| **A region waits for its own origin node.** | `asia`'s has the tree about 0.45 s after the leader. When the host of `us`'s lost 60% of its time, that region's median was 3.8 s and `eu`'s 1.7. | Lanes at the leader too, which would cost it up to two more copies |
| **A far publisher confirms the leader first,** and a lost leader costs an election and a new upload. | 0.2 s; and 2.4 to 4.5 s until the acknowledgement | See [failover](failover.md). |
| **A first copy of many small files waits.** | 200,000 files took about 90 s, at 3 MB/s, with a third of the cores busy. It wasn't traced. | |

## Our mistakes

- **Slow mirrors passed for fast ones in the first run.** Twelve share a host's downlink, so one could burst while the others were idle. After three minutes of routine changes 58 of the 150 were being planned for as fast, and later 116, so weak relays were enlisted to feed them.
  That made the first table's tail and its frozen rows worse than a true fleet's. Since then each has had a download limit.
- **The first run with the origin in three regions is void.** The delays came a moment after the mirrors had started. A mirror keeps the least round trip that it has seen, so the origin mixed up the regions for the whole run.
- **The first two frozen release days are void.** Our script ended one before the lab had finished, and gave the other [383 keys that were never granted](bugs/keyless-crowd-starves-a-cold-fleet.md), which found a real stall.
- So the machines' time ran out before four times the loss, a publish each second, the 1 GB change and the swarm. `plans/limits` has the first three.
