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
The VMs' network is tunnelled, which takes about 60% of a relay's CPU. They share their hosts, and lose an eighth of their time to them while a change spreads.

## The first table: `7ad798f1`

### The limit

| For a 100 Mbit/s mirror in `asia`, s | Routine, 10 MB | Small, 0.37 MB |
|---|---|---|
| The upload at 1 Gbit/s, and coding | 0.10 | 0.01 |
| The path: 75 ms, and two hops of 20 | 0.115 | 0.115 |
| The shreds, with their headers, at 12.5 MB/s | 0.85 | 0.03 |
| Decoding, storing and syncing | 0.03 | 0.01 |
| **The limit** | **1.1** | **0.17** |

A region's gigabit relays could send all its copies in 0.6 s, so the mirror's own link is the bound. With the origin in three regions the limit is the same, since the commit runs beside the push.

### The table

Times are in s from when the publish was due, at the 420 mirrors of 100 Mbit/s or more. A phase has three: when half of the machines had finished it, when 90% had, and when the last had. Each is the median over the publishes.

| | Routine: 30 publishes | Small: 15 | Release day's routine fixes, servers killed: 10 |
|---|---|---|---|
| **Took: p50; p99** | **1.56; 2.46** | **0.30; 1.01** | **2.34; about 4.7** |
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

No session failed. A routine session's slowest 1% are new clients, which read the whole index.

### What it says

- **Up to the 90%, mirrors are receiving, and the median is 1.4 times the limit.** Their links are full for seven eighths of that phase. It takes 0.97 s in `eu`, and 1.05 and 1.12 s in `asia` and `us`, whose relays are out of CPU at about 50 MB/s. The disk is nothing.
- **A mirror needed 771 shreds, where 726 would do.** Every slot went through the six groups in the same order, so the last group was always behind.
- **The tail is slower machines, and our own rules made it longer.** One host was half of the slowest 1%. Its mirrors gave up two pushes, rested from them, and then took 2.5 to 4 s to ask for each change.
  With a tenth of the relays frozen the p99 was 3.3 s, and 2.2 to 2.5 among mirrors that kept to their push. Some gave up with 697 and 759 shreds in hand. After a minute of freezes, 29 of `asia`'s 84 were resting.
- **Three publishes in 30 were 0.4 to 0.7 s late everywhere,** while the publisher's own host lost 38 to 59% of its time.
- The small change's p99 is its first publish, which the lab began 0.6 s late. The other 14 had 0.43 to 0.65 s.
- **With the origin in three regions,** the publisher waits 0.2 s for its ticket, and `asia`'s node has the tree 0.45 s after the leader. When `eu`'s node came back during a fix, ten of its holders had lanes at no node at all.
