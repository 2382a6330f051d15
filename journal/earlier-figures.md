# Figures from 0.2.0 to the first builds of 0.8.0

This was the manual's performance page until 0.8.0 was [measured as a whole](release-0.8-speed.md). It had grown by a section for each piece of work, so it mixes releases, and each figure is of the build that it names or of its time.
Commits name builds of 0.6.0. [The manual](../docs/internals/performance.md) has today's figures.

## Hardware

One origin and one mirror were timed on otherwise idle VMs with 32 AMD EPYC cores and 125 GB of memory, joined by a veth pair. Data is
in tmpfs unless a row says otherwise. Memory was written once beforehand, since a new VM's first run takes about half as long again.
The peers are Debian's rsync 3.5, OSTree 2022.7, casync 2 and nginx 1.22, at the [settings](../docs/internals/lab.md#one-origin-one-mirror) given with
the lab.

## The fleet

### Real machines

Since 0.8.0 a change is [pushed](../docs/internals/fleet.md#the-push). It was compared with asking on 238 mirrors: all of the Internet fleet's `asia`, and a quarter of the rest. The two took turns of 12 publishes on the same 104 machines.

| p99 in each turn, s | Asking, as in 0.7.0 | Pushed | Target |
|---|---|---|---|
| A routine change of 10 MB | 1.94, 2.01, 2.02 | **1.49, 1.61, 1.63** | 1.5: **missed** in two |
| A tenth of the relays frozen | 2.97, 3.75, 3.78 | 1.75, 1.77, 1.88, 2.01 | 1.73: **missed** |
| A small change | 1.08 | 0.39 | 0.6 |
| The origin's copies of a routine change | 3.6 | 4.5 to 4.9 | 5 |

A pushed mirror receives 1.27 times the bytes, and takes a quarter more CPU and 50 to 60 MiB more memory. [The journal](coded-push.md#on-real-machines) has the rest. The figures below are from before the push.

The [Internet fleet](../docs/internals/lab.md#the-internet-fleet) of 600 mirrors ran on 256 VMs with 614 cores, by [these scripts](experiments/real-machines). A gigabit relay had two cores to itself.
Other mirrors shared a host and its downlink: two gigabit ones, three of 100 Mbit/s, or ten slow ones. Each uplink was shaped, and each origin node's public port capped at 500 Mbit/s. Hosts ran CUBIC with
1,500-byte packets. Their network is tunnelled, which takes much of a core and holds a relay to about 45 MB/s, and their processors differ by up to a factor of two.

The tree had 2,000 files and the 32 MB index, retention was two minutes, and clients opened 80,000 sessions an hour. Lag runs from when a publish is due until a mirror on 100 Mbit/s or more serves it.
The floor for a routine change is 1.35 s. Each row is one run, and 0.5.0 ran on another set of such machines.

    slipway-lab load --repo repo.toml --mirrors mirrors.txt --region eu --for 630s
    slipway-lab lag --repo repo.toml --key admin.key --mirrors mirrors.txt --binary ./slipway --warm-up 5 --count 100

| A routine change of 10 MB | Publishes | p50, s | p99, s | p99 in `eu`, `us`, `asia` | Acknowledged, median | Copies from the origin |
|---|---|---|---|---|---|---|
| **`eb1b4744`** | 100 | 1.53 | **2.28** | 2.06, 2.20, 2.45 | 0.31 s | 3.8 |
| 0.5.0 | 20 | 2.39 | 3.00 | 2.36, 2.94, 3.05 | 0.25 s | 3.9 |
| A BitTorrent swarm, on 248 machines with no clients | 9 | 3.26 | 4.25 | 4.01, 4.25, 4.27 | | 9.3 |

**The target of 1.8 s is missed.** Of 13,898 sessions none failed, mixed versions or went back. Sets of machines differ: one earlier build took 2.12 s on one set, and 2.58 s on this one.
[The journal](more-holders.md) has where the time goes.

| `eb1b4744`, p99 | | Target |
|---|---|---|
| The leader and a tenth of the relays freeze for 20 s: survivors, in that publish | 3.9 s | 3 s: **missed** |
| In the next three | 3.1, 2.5, 3.3 s | 2.2 s: **missed** |
| 1 GB, from its acknowledgement after 10.8 s | 110 s; the p90 is 88, and gigabit mirrors' p99 86 | 95 s: **missed** |

| In the 100 publishes: median (most) | CPU a publish, s | 0.5.0's | Memory, MiB | Open files |
|---|---|---|---|---|
| Origin nodes | 1.04 (2.05) | 0.67 (1.19) | 230 (359) | 2,474 (3,002) |
| Gigabit relays | 0.38 (0.79) | 0.30 (1.20) | 130 (186) | 456 (1,322) |
| 100 Mbit/s relays | 0.20 (0.32) | 0.26 (0.74) | 85 (134) | 231 (648) |

The median gigabit relay sends four copies, where 0.5.0's sends 0.4 and its busiest 11. Busy hosts, a cut-off region, a power cut and the whole stand-in were last run on real machines
[with 0.4.0](real-machines.md#the-mesh-on-248-machines).

### Release day

Two other sets of such machines each ran [release day](../docs/internals/lab.md#release-day) once, with [a trace](experiments/real-machines/add-trace.py) and at full counts: 400 builders, 1 GB in 10,000 files, and 800,000 sessions an hour with an index of 1 MB.
An origin node was in each region. The leader and a tenth of the relays were killed for 20 s while the stage spread. The builders ran under `nice`, on the fixes' host. The first column's machines were busier: a tenth of the fast mirrors lost 22% or more of their CPU to their hosts, against 17%.

    slipway-lab release-day publish --repo repo.toml --key admin.key --binary ./slipway --survivors --embargo 60s

| p99, s | `4a3825b9` | `4ca28321` | Target |
|---|---|---|---|
| Builders are acknowledged | 29 | 24 | |
| All fixes (and their p50) | **3.6** (1.9) | 3.02 (1.7) | 3: **missed** |
| While the stage spreads: small ones; routine ones | 2.5; 3.8 | 2.5; 3.1 | |
| The release, at the fast mirrors that held it | 2.1 | 1.8 | 3 |
| At all 420 | **21** | 1.8 | 3: **missed** |
| Sessions, by host | 0.68 to 2.3 | 0.77 to 1.2, but for one host | |
| Sessions that failed | 0 of 52,304 | **2,722 of 52,268** | 0 |

**The second column's run doesn't count.** Its failures were all on one of six clients' hosts, which [we suspect was overloaded](fix-during-stage.md#the-fourth-question).
In the first, the mirrors that were last with the release had lost 13 to 42% of their CPU, and were far behind with the stage when it landed.
In both, nothing staged was seen early, the release had every fix and every builder's files, and the origin sent at most 4.0 copies.

The same machines also ran it with the origin's nodes side by side, no faults, 80,000 sessions an hour and the 32 MB index. No session failed.

    slipway-lab release-day publish --repo repo.toml --key admin.key --binary ./slipway --warm-up 6 --fixes-after 6

| p99, s | `4a3825b9` | `4ca28321` | Target |
|---|---|---|---|
| Small fixes while the stage spreads | 1.2 | 0.96 | 1.5 |
| Routine ones; the last two, after the release | 2.7; 2.2 and 2.6 | 2.8; 1.9 and 1.9 | 1.25 times: **missed** in one run |
| The landing, at the fast mirrors that held it; at all | 1.96; 19 | 2.3; 2.4 | 2 where held: **missed** in one run |
| Builders are acknowledged | 17 | 19 | 15, with the landing: **missed** |
| The stage's share of the median 100 Mbit/s link, beside the fixes | 0.83 | 0.84 | 0.9 of an idle one |

### One machine

Lag runs from when a 10 MB publish is due until a mirror on 100 Mbit/s or more serves it. [The journal](holders.md) has what each part of the design gains.

The [Internet fleet](../docs/internals/lab.md#the-internet-fleet) of 24 mirrors had 12 cores of a 32-core AMD EPYC VM, with Reno. The two builds took turns, three times each, while other rows ran on the
other cores. These are medians, with the range. [The journal](speed.md#060-against-050) has each run.

    sudo slipway-lab fleet --internet --mirrors 24 --interval 3s --warm-up 4 --count 20 --sessions 3200

| | `55fab52` | 0.5.0 | Target |
|---|---|---|---|
| Routine lag p50, s | 1.08 (1.07 to 1.09) | 1.22 (1.21 to 1.22) | |
| p99, s | **1.56** (1.50 to 1.58) | 1.83 (1.83 to 1.95) | 1.45: **missed** |
| CPU a publish, s: a gigabit relay | 0.23 (0.21 to 0.23) | 0.39 (0.38 to 0.40) | 0.11: **missed** |
| A 100 Mbit/s relay | 0.116 (0.115 to 0.122) | 0.309 (0.307 to 0.309) | 0.11: **missed** |
| The origin's copies | 3.1 | 3.3 (3.2 to 3.3) | 5 |
| Sessions that failed | 0 of 262 | 0 of 211 | |
| A 250 MB change with no clients: the median mirror's share of a 100 Mbit/s link | 0.91 (0.89 to 0.96) | 0.93 | 0.95: **missed** |
| The slowest mirror's | 0.81 (0.78 to 0.88) | 0.88 (0.87 to 0.88) | |
| Of a gigabit link; the slowest mirror's | 0.33 (0.31 to 0.33); 0.13 | 0.23 (0.21 to 0.23); 0.09 | 0.21 |
| CPU, s/GB | 9.3 (8.2 to 9.5) | 20.5 (19.9 to 22.3) | 7: **missed** |

With all 32 cores idle, `278e3b53` gave that change 0.97 of the median 100 Mbit/s link and 0.95 (0.90 to 0.95) of the slowest, for 11 s/GB, in three runs.
[Drawing on weak relays](uplinks.md) costs a sixth more CPU, and gains only where uplinks are full.
On the standard fleet of 24, [a 200 MB change](unhurried-reads.md) costs a gigabit relay 8.5 to 9.0 s/GB, and a 100 Mbit/s leaf 4.3 to 4.8. The targets of 8 and 4 are **missed**.

With 100 mirrors the whole VM is short of CPU: the lab delivered about a fifth of the packets over 10 ms late.

    sudo slipway-lab fleet --internet --mirrors 100 --interval 4s --warm-up 4 --count 10 --sessions 13000

| `3618e0e`, three runs | | Target |
|---|---|---|
| Lag p50, s | 1.60, 1.35, 1.30 | |
| Lag p99, s | **3.03, 4.71, 2.46** | 1.8 on real machines: **missed** here |
| How long the VM's cores waited for their host, s | 259, 134, 97 | |
| The origin's copies | 4.2, 4.0, 3.9 | 5 |
| Its copies in a cold start with 14 MB | **6.9, 8.8, 5.5** | 5: **missed** |
| Sessions that failed | 0 of 713 | |

The [standard fleet](../docs/internals/lab.md#the-standard-fleet) of 600 ran on a VM of its own with 32 cores. It has shaped links and no delay, so it shows the cost in CPU. With a publish
every 6 s, 0.5.0 couldn't keep up.

    sudo slipway-lab fleet --count 8 --settle 12s --warm-up 4 --drain 8s --memory 85GB

| `3618e0e`, three runs | | Target |
|---|---|---|
| Lag p50, s | 2.95, 2.38, 1.80 | |
| Lag p99, s | **4.64, 2.90, 2.12** | 2.0: **missed** |
| How long the VM's cores waited for their host, s | 144, 67, 37 | |
| The origin's copies | 2.7, 3.7, 3.9 | 5 |
| Sessions that failed | 0 of 5,283 | |
| A cold start with 12 to 13 MB: p99, s | 13.6, 11.3, 11.2 | |
| Its copies from the origin | **5.4, 9.4, 7.6**; at `0500a55`, five runs: **7.3 to 9.3** | 5: **missed** |

[Three shorter runs](lean-relays.md) of a later build had a p99 of 2.98, 2.46 and 2.27 s, and took 6.4, 4.5 and 8.1 copies from cold. Both targets are still **missed**.
With [600 mirrors on 16 cores](fixed-costs.md#together), `ae93b4d2` took 20.1, 8.4 and 6.1 copies from cold, and its fullest origin node held about 800 sockets.

With 90 mirrors on one core, 8 MB of small files takes [56 to 126 s](overload.md), with 6 to 7 copies from the origin. 0.5.0 took 67 to 148 s on the same busy host.

[The simulator](../docs/internals/lab.md#the-simulator) has 600 and 2,000 mirrors with no limit on CPU, and [Retention](../docs/internals/retention.md#measured) has the slow classes' figures.

## A build farm

    sudo slipway-lab farm

Three origin nodes are 80 to 150 ms apart, on simulated links with BBR and no loss. The publishers are beside the leader, and all share one machine, with data in memory.
Ranges are of three runs on 32 cores. Rows with ‡ ran on four busy ones.

| | |
|---|---|
| 50 publishers without pause ‡ | 76 to 84 a second |
| 400 at one moment, p99; with a region down ‡ | 5.2 s; 4.6 s |
| A lone publish of 20 kB ‡ | 0.18 s |
| Of 10 MB; the slowest ‡ | 0.57 s; 0.76 s |
| Of 10 MB, with the nodes side by side | 0.10 to 0.11 s |
| The same with a 32 MB index and one follower short of CPU, on three busy cores and a disk ([journal](acknowledging.md#a-second-look-for-060)) | 0.33 to 0.42 s |
| Beside a frozen node ‡ | 2.0 s, which misses the target: each publisher [waits to ask it about a recovery](group-commit.md#a-silent-node), though its version doesn't |
| Beside a publish of a million paths, at worst ‡ | 0.6 s |
| From the leader's crash to the next acknowledgement, with a follower 100 entries behind ‡ | 4.5 to 4.7 s |

With `--congestion reno --loss-percent 0.3`, in three runs on 32 cores that 19 farms shared. [The journal](far-publish.md) has the floors, the missed targets, and the cost on slow uplinks.

| 10 MB is acknowledged | |
|---|---|
| From beside the leader | 0.54 to 0.78 s; at worst 1.8 s |
| With that node dead | 1.45 s; at worst 2.4 s |
| With the leader killed during the publish; frozen | 1.9 s, at worst 3.8; 2.1 s, at worst 2.8 |
| With two nodes restarted during it | 2.3 s; at worst 4.6 s |

On those links every node offers [a publish of 60 kB](failover.md#a-small-publish-on-a-lossy-path) after 0.35 s, or 0.51 s at worst.

## Stages
Every process shared three cores of a busy Xeon, with its data in memory. The first three rows are one run of `journal/experiments/stages/release.py`: 1 GB in 10,000 files, to three mirrors
on loopback that are held to 100 Mbit/s. The last is seven runs of `slipway-lab farm staged`, with the origin in three regions. Earlier builds took up to 20 s, [when the lab's network starved](stages.md#why-the-farms-time-varies).

| | Measured | Target |
|---|---|---|
| A [stage](../docs/stages.md)'s pace | 0.91 of the link | 0.9 |
| The worst of 40 fixes meanwhile | 0.058 s | 1.5 s on the Internet |
| From its landing to the last mirror | 0.52 s | 2 s on the Internet |
| 400 builders and one indexer, to one version at the origin | Median 11.4 s; 8.3 to 12.3 s | 15 s |

The next are from four cores of a busy AMD EPYC VM. [Promotions](../docs/promotion.md) are four runs of `slipway-lab farm promotion`, with the bytes on the publisher's link.

| Promoting 100,000 files | Time | Received | Sent | Target |
|---|---|---|---|---|
| By folder | 2.3 to 3.0 s | 16 to 21 kB | 15 to 20 kB | 5 s, and under 1 MB |
| By list | 3.5 to 4.3 s | 16 to 20 kB | 0.73 MB | The same |

In three runs of `journal/experiments/stages/builders.py`, 400 builders add 1 GB through a leader that has one core. A fix of 10 MB among them takes a median of 0.7 to 0.9 s and at worst 1.7, against 0.4 alone.
The median builder takes 21 to 25 s, and the last 39 to 42. On disk, a small fix beside one large upload to a stage takes up to 1.0 s, against 0.1. [The journal](fix-among-builders.md) has the rest.

### A large landing

A stage of 200,000 small files is on a mirror 0.2 to 0.4 s after its landing begins, on 3 cores or 16. Without [preparation](landing-ahead.md#measured) that took 18 to 37 s.
These are single runs of [`slipway-lab landing`](../docs/internals/lab.md#a-large-landing), with a cold page cache. All servers shared four busy cores.

| Tree; stage | Nodes | Acknowledged | Served | Slowest fix: acknowledged; served | Peak memory: node; mirror |
|---|---|---|---|---|---|
| 2 million files, 404 GB logical, 100,000 versions; 250 GB logical in 200,000 files | 1 | 0.14 s | 1.9 s | 0.59 s; 1.9 s | 729; 185 MiB |
| 200,000 files; 15 GB logical in all of them, and a new `Packages` of them at the landing | 3 | 5.1 s | 5.6 s | 0.42 s; 0.48 s | 728; 165 MiB |
| 8,000 files; 1 GB of real bytes in 800 | 3 | 0.21 s | 0.37 s | 0.07 s; 0.07 s | 295; 132 MiB |

The targets are 3 s, and 0.5 s for a fix. While those stages spread and were prepared, the slowest fix took 0.6 to 0.9 s. The first row with three nodes, and 20 GB of real bytes, have not been run.

## Installs

These figures are of releases before 0.6.0. Verified sessions are from [248 real machines](real-machines.md#the-mesh-on-248-machines), with a routine publish every 6 s. `slipway-lab load --own-choice` lets clients choose their mirrors.

| Median, p99 | `eu` | `us` | `asia` | Target |
|---|---|---|---|---|
| Clients choose their mirrors (1,272 sessions) | 0.24, 1.37 s | 0.29, 1.58 s | 0.38, 2.40 s | p99 of 2.5 s: met |
| Mirrors are assigned, from any region (13,939) | 0.74, 3.74 s | 0.92, 4.19 s | 1.42, 5.63 s | |

The rest are from the Internet fleet on one overloaded 32-core machine, with Reno, in one run each.

    sudo slipway-lab fleet --internet --own-choice --mirrors 60 --sessions 15000 --index 32MB --change small --count 20 --seed-unshaped --kill-every 4 --kill-signal STOP
    sudo slipway-lab apt --binary "$PWD/slipway"

| | `eu` | `us` | `asia` | Target |
|---|---|---|---|---|
| A verified session while a tenth of the relays freeze: median, p99 of 560 | 0.24, 1.58 s | 0.32, 1.68 s | 0.45, 2.32 s | 5 s: met |
| Stock apt by the recipe: median, worst of 20 | 0.54, 0.64 s | 0.64, 1.05 s | 0.79, 1.31 s | |
| The same, as a new client | 0.61, 0.75 s | 0.86, 1.38 s | 1.14, 1.90 s | |
| nginx on any gigabit host | 0.63, 2.22 s | 0.98, 4.12 s | 1.46, 5.21 s | |
| nginx on a gigabit host in the region | 0.42, 0.46 s | 0.50, 0.56 s | 0.61, 1.20 s | |

With a tenth of the hosts frozen beforehand, all 30 installs by the recipe finished within 1.6 s, and 10 of 30 from nginx hadn't in 30 s.

## Bytes for an edit

What crosses one mirror's 100 Mbit/s link for one publish, TCP's headers included, and how long after the acknowledgement it serves the version. The index is Debian 12's
`Packages`, 50 MB, with three stanzas changed. Each figure is the median of three edits, with the range, by `slipway-lab edits ROW --packages Packages --seed 2` on a busy
32-core VM. Release 0.3.0's are of the first edit. [Patches](../docs/internals/patches.md) says how it works.

| Row | Change | 0.3.0 | Received | Served after | Target |
|---|---|---|---|---|---|
| `gzip` | `gzip -9`, 12 MB | 8.0 MB | 17 kB (16 to 20) | 0.25 s | 60 kB |
| `zlib` | By zlib | 8.2 MB | 16 kB (15 to 18) | 0.25 s | 60 kB |
| `pigz` | By pigz | 8.2 MB | 19 kB (18 to 21) | 0.22 s | 150 kB |
| `go` | By Go | 7.8 MB | 56 kB (48 to 67) | 0.27 s | 150 kB |
| `libdeflate` | By libdeflate | 7.9 MB | 38 kB (29 to 83) | 0.18 s | 150 kB |
| `rsyncable` | `gzip -9 --rsyncable` | 525 kB | 15 kB (14 to 17) | 0.07 s | 35 kB |
| `sqlite` | The index in SQLite, with 30 rows edited | 3.9 MB | 17 kB (16 to 17) | 0.23 s | 60 kB |
| `rebuilt` | 8,000 packages, 16 bytes differing in each | 105 MB | 0.9 MB (0.9 to 1.3) | 0.7 s | 5 MB |
| `new-names` | The same, with a new version in each name | | 1.3 MB | 1.2 s | 5 MB |
| `noise` | 10 MB of new bytes, which get no patch | 10 MB | 10 MB | 0.84 s | |

At 1 Mbit/s the `gzip` row is served after 0.55 s. With no limit on the link (`--rate 0`) it takes 0.23 s, and by 0.3.0 after 0.01 s: a patch may be up to 0.25 s later than whole objects.

## One origin, one mirror

Today's build and 0.5.0 took turns on an idle 32-core VM, with 200,000 files in 2 GB. These are medians of three runs, with the worst run in brackets.

    sudo slipway-lab bench import copy publish update scan free restart --files 200000 --repeat 15 --seed 7

| Work | `3618e0e` | 0.5.0 | Peak memory, MiB: `3618e0e`; 0.5.0 |
|---|---|---|---|
| First import | 2.9 s (3.4) | 4.0 s (4.5) | 626; 610 |
| Cold copy | 2.3 s (2.4) | 2.4 s (2.6) | 167; 167 |
| Small publish, paths given | 109 ms (110) | 108 ms (124) | 63; 60 |
| Small publish by scanning | 410 ms (456) | 538 ms (554) | 167; 293 |
| Mirror update | 10.3 ms (10.8) | 9.3 ms (10.3) | |
| Free a version, with a whole `mirror --once` | 51 ms (56) | 52 ms (59) | 37; 34 |
| The freeing alone | **3.6 ms** (3.6) | 2.4 ms (2.4) | |
| A mirror's restart to serving, after a kill | 38 ms (43) | 67 ms (73) | 66; 100, over all rows |
| An origin's | 50 ms (50) | 74 ms (79) | 303; 342, over all rows |

No figure is meant to be 15% worse than 0.5.0's. **The freeing alone misses that,** at half as long again. The update is 11% slower here, and was 19% slower on eight cores of a busy VM.
With 2 million smaller files, the publisher took 735 MiB, the origin 410 and a copying mirror 174. [Those runs' times](speed.md#one-origin-and-one-mirror) vary too much to compare.

### A million files

`mirror --once` copied the stand-in of a million files, 10 GB, over loopback on an idle 32-core VM. [The journal](first-copy.md) has what each change gained.

    sudo slipway-lab bench copy --files 1000000 --seed 7 --tools rsync-shards

| Three runs | s | Target |
|---|---|---|
| A first copy, straight after the import | 6.2 to 6.5 | Faster than rsync: **missed** |
| A later one | 5.0 to 5.3 | **Missed** |
| 17 rsyncs at once | 4.0 to 4.2 | |

### Reading a tree

A new client and the origin shared three cores of a busy VM, with 40,000 files of the stand-in. These were timed from a shell, three times each. The mount had an idle VM, and [a script](experiments/send-cost/mount-tar.sh).

| | Slipway | From a plain folder |
|---|---|---|
| `get` of a small file; of the 32 MB index | 36 ms; 0.32 to 0.39 s | |
| `get` of the tree | 2.6 to 2.8 s | `cp -a`, 1.8 to 1.9 s |
| `checkout`; again, with no change | 3.5 to 3.7 s; 52 to 69 ms | |
| `tar` of the mount; again | 5.8 to 6.5 s; 3.1 to 3.6 s | 0.45 to 0.58 s |

**The mount is 12 times slower than a folder,** since [each `open` waits for it](big-mirrors.md#the-commands-and-the-mount).

### The whole stand-in

The tree is the stand-in: 2 million files in 20 GB. Slipway's figures are one run of [a build of 0.4.0](speed.md#040-against-030), or of 0.2.0 (`0815c74`)
where marked †. A small change's figure is a median, with the worst time in brackets. The peers ran on other VMs of the same kind.

    sudo slipway-lab bench import copy publish update scan free restart far-get --repeat 3 --seed 7
    sudo slipway-lab bench import copy free disk publish update scan --tools rsync,rsync-shards,ostree,casync

| Work | Slipway | Peers | Target | Result |
|---|---|---|---|---|
| First import | 18.5 s | OSTree in 17 shards 73 s, casync 145 s | 2.5 times faster | 3.9 times |
| Cold copy | 18.9 s, 177 MiB | rsync 100 s, 150 MiB | 5 times faster, in 200 MiB | 5.3 times |
| The same against rsync in shards | 18.9 s | 17 at once, 8.2 to 8.4 s | | **Slower**, by 2.3 times |
| Small publish, paths given, one node | 102 ms (105) | OSTree 1.1 s | 4 times faster | 11 times |
| Small publish by scanning | 0.90 s (0.92) | `find` and `sort` 11.3 s | 4 times faster | 12 times |
| Mirror update | 8.6 ms (11) | rsync told the paths, 180 to 193 ms | 2 times faster | 21 times |
| Its bytes beyond the payload | 23 kB | rsync with zstd, 15 to 23 kB with other seeds | no more | Not shown |
| Free a version, with a whole `mirror --once` | 42 ms (43) | casync 1.15 s, OSTree 28 s | 10 times faster | 27 times |
| The freeing alone | 1.6 ms (3.1) | | | |
| Space over content † | 0.94 | casync 0.94, rsync 1.26, OSTree 1.31 | 1.05 | Met |
| 25 files at 100 ms, new client | 341 ms (363) | curl 2.7 s | 4 round trips and the bytes | 3.4 round trips |
| Restart to serving, after a kill | mirror 43 ms (45), origin 61 ms (67) | | 1 s | Met |
| Peak memory | mirror 177 MiB, publisher 751, origin 365 | | 200 MiB, 1 GiB, 1 GiB | Met |

Shards give no single version of the tree, and rsync checks no signed hash.

| Work | `slipway-lab bench` | Slipway | Target | Result |
|---|---|---|---|---|
| Cold copy of 2 GB at 300 ms, 1 Gbit/s | `far-copy --stream --files 200000` | 28 s, 175 MiB | 90% of the link, for 20 GB | 53%; 20 GB not measured |
| The same at 100 Mbit/s † | `far-copy --stream --files 200000 --far-rate 100Mbit` | 169 s, 161 MiB | 90% | 91.5% |
| Space with 576 versions † | `history --files 20000` | 0.98 of the distinct bytes | 1.3 | Met; [1.10 under churn](../docs/internals/retention.md#measured) |

A far copy takes about 11 s to fill its link.

### Tmpfs and disk

The floor is one `dd` writing and syncing as many bytes: 9.6 s for 20 GB in tmpfs. The disk took 2 GB in 0.9 s, which suggests a cache in the
host. No real slow disk has been measured.

    sudo slipway-lab bench floor import copy free disk publish update restart cold-cache --files 200000 --disk DIR --tools slipway,rsync

| On ext4, 200,000 files † | Slipway | rsync |
|---|---|---|
| First import | 2.3 s | |
| Cold copy | 1.5 s | 10.3 s |
| Small publish | 99 ms (120) | |
| Mirror update | 7.2 ms (8.6) | 185 ms (237) |
| Free a version, with a whole `mirror --once` | 42 ms (83) | |
| Restart to serving, after a kill | mirror 40 ms, origin 198 ms | |
| With the mirror's files evicted from the page cache | restart 24 ms; a read 0.6 ms, p99 2.6 ms; an update 10 ms | |

Slow disks were [modelled under a loop device](store-layout.md#a-slow-disk), on a busy machine, with `bench import copy publish update --files 200000 --disk DIR`.
rsync's figures are in brackets.

| Modelled disk | 300 MB/s, 0.1 ms a seek | 150 MB/s, 6.7 ms |
|---|---|---|
| The floor, calculated | 6.2 s | 12.5 s |
| First import | 9.2 s | 21 s |
| Cold copy, until it is on the disk | 7.5 s (29) | 19.5 s (141) |
| Small publish | 193 ms | 403 ms |
| Mirror update | 16 ms (299) | 52 ms (410) |

### A mirror on a spinning disk

The disk is a model, with 150 seeks a second and 150 MB/s. The figures are from three runs on a busy machine. Updates are to a tree of a million small files,
with none of the mirror's files in the page cache. Packages are read from a tree of 250, after a remount.

    sudo slipway-lab bench slow-read slow-update --files 1000000 --seed 7

| Work | Time | Reads | Target |
|---|---|---|---|
| A 2 MB package | 43 to 45 ms: 1.27 to 1.44 times a plain tree's | 7 to 8 | 1.3 times |
| An update of 10 MB in 20 folders | 1.1 s; the first after a restart up to 1.5 s | 122 to 132; up to 167 | 1.5 s, 150 reads |
| 300 small files in 300 folders | 4.5 to 5.1 s | 700 to 760 | 10 s |
| A start after a kill | 0.24 to 0.27 s | 29 to 33 | 5 s |
| A takedown, until the bytes are gone | 3.9 to 5.3 s | 300 to 320 | |

A first copy from a near origin on a fast link writes a tenth of the packages' bytes twice, the second time in the background. From relays or on a slower link it may write most of them twice, as an import does. With 170,000 versions a store takes 74 MiB, and opens in 1.8 s from the page cache.
The largest store that has been run has [25 million tiny files in 25,000 packs](huge-stores.md).

### Growth

Each step may add half to the time of a small change, and may not double a server's memory. Both are met. Files average 100 bytes and the
index is 1 kB, so the tree's size is all that changes. Small changes are medians of 21.

    sudo slipway-lab bench import copy free publish update --stream --index 1kB --repeat 21 --files 20000000 --bytes 2GB

| Files † | 200,000 | 2 million | 20 million |
|---|---|---|---|
| Small publish | 32 ms (38) | 34 ms (44) | 30 ms (42) |
| Mirror update | 7.4 ms (15) | 7.5 ms (12) | 7.2 ms (10) |
| Free a version, with a whole `mirror --once` | 36 ms (39) | 42 ms (129) | 46 ms (73) |
| The freeing alone | 1.3 ms (3.7) | 1.9 ms (86) | 1.9 ms (27) |
| Mirror's memory, copying and serving | 133 and 47 MiB | 151 and 56 MiB | 168 and 59 MiB |
| Origin's memory | 220 MiB | 297 MiB | 327 MiB |
| First import | 1.9 s | 12 s | 123 s |
| Cold copy | 0.9 s | 8.4 s | 90 s |

### Other work

    sudo slipway-lab bench commands replicate
    sudo slipway-lab bench sessions wide huge duplicates --files 200000

| On the stand-in † | Time | Peak memory |
|---|---|---|
| `checkout` from the mirror; all 1,999,992 files identical | 23 s | 571 MiB |
| `checkout` again, after a small change | 109 ms | 38 MiB |
| `diff` of a small change | 24 ms | 26 MiB |
| `ls -R` | 2.9 s | 110 MiB |
| `verify` | 9.3 s | 201 MiB |
| An empty origin node catching up, slowest of six | 16 s | 275 MiB |

| Shape † | Publish | Mirror update | Reading |
|---|---|---|---|
| 500,000 files in one folder | 2.5 s, 622 MiB | 2.5 s | `ls` 0.42 s; the 43 MB web listing 0.7 s |
| One of them changed, by scanning | 0.67 s | 3.4 ms | |
| All of them changed | 3.9 s, 674 MiB | 2.6 s | `diff` 0.82 s |
| The folder renamed | 4.6 s, 667 MiB | 3.1 s | |
| A file of 5 GB | 4.8 s, 387 MiB | 1.4 s | `cat` 5.8 s, curl 8.2 s; a 64 KiB range 0.7 ms, p99 1.7 ms |
| 200,000 copies of 100 files, 4 GB | 4.7 s, 575 MiB | 0.41 s, 15 MB stored | `checkout` 2.7 s |

[Promoting](../docs/promotion.md) 100,000 files, with three origin nodes sharing three cores in tmpfs. [The journal](copy-and-move.md) has the method.

| Command | Slowest of three | The publisher receives; sends |
|---|---|---|
| `cp` of their folder | 1.6 s | 10 kB; 8 kB |
| `mv` of it | 2.1 s | 9 kB; 8 kB |
| `publish --copy-from`, with a line for each | 2.5 s | 10 kB; 714 kB |

The rest of this section is of releases before 0.6.0, whose server was different. A mirror on two cores that syncs and cleans up serves returning clients, each of which reads the 32 MB index and three small files. Three runs:

| Sessions a second | Slowest median | p99 of each run | Mirror's CPU for each, at most |
|---|---|---|---|
| 22, the whole fleet's | 24 ms | 39, 37, 34 ms | 2.0 ms |
| 66 | 22 ms | 44, 38, 33 ms | 1.4 ms |
| 198 | 17 ms | 42, 44, 45 ms | 1.1 ms |
| 594 | 49 ms | 261, 146, 210 ms | 0.8 ms |

The target of a p99 under 50 ms at the fleet's rate is met on this VM. It depends on the VM: 0.2.0 had 35 to 38 ms in turn with these runs, and 48 to 54 ms on another.
The times include each client's hashing of its cached index, and at 594 a second it is the lab's 64 clients that fall behind.

With their requests recorded and repeated (`slipway-lab capacity`), a mirror on two cores serves this many sessions a second. Each reads 1 to 400 files of a tree of 200,000. These are the
medians of two sets of three runs. [The journal](whole-sessions.md) has the method and the roofline.

| Session | Slipway | nginx |
|---|---|---|
| Slipway's client | 4,069; 3,519 | |
| A stock tool whose index is current | 2,106; 1,965 | 4,624 |
| One that fetches a 10 MB index | 448; 359 | 574 |
| One that fetches the 32 MB text index | 99; 108 | 199 |

Small files alone, under wrk, go at about 33,000 a second.

## Exports

These are from one run of [a script](experiments/export/times.sh) for each column, on the lab's stand-in with tiny packages. The origin shared three cores with [the export](../docs/export.md), on a busy machine.

| | 1.85 million files in 293,000 folders, tmpfs | 649,000 in 102,000, ext4 |
|---|---|---|
| A small change (about 40 paths, with the 32 MB index), by a run of the command; five | 0.08 to 0.09 s | 0.12 to 0.15 s |
| The same with `--follow`, from the publish's answer to the switch; five | 54 to 63 ms | 81 to 102 ms |
| A run with nothing to do | 13 ms | 9 ms |
| Linking a new tree | 42 s | 15 s, and 434 MB |
| The first export | 73 s | 27 s |
| Adopting a whole copy | 108 s | 77 s |
| A takedown | 1.6 s | 0.9 s |
| The log | 78 MB | 28 MB |

A version that comes while `--follow` is linking a new tree waits for that.

## Downloads

    slipway-lab serving --size 1GB
    slipway-lab serving --size 1GB --memory 2GB --crowd 19000 crowd

A mirror and nginx each had two cores of a 32-core AMD EPYC VM, over loopback, with every file in the page cache and every byte checked. These are medians of three runs or more,
with new files. Slow readers and crowds ran `841125d8`, packages that and [three builds before it](send-cost.md#whole-frames), and the ISO `38e7f40`, with `--for 2s`. The rest ran `55fab52`, while other rows ran on other cores. The mirror sends the bytes that it has checked, so unlike nginx it can't use `sendfile`.

| Load | CPU s/GB: Slipway | nginx | Times nginx, and the worst run's | Target |
|---|---|---|---|---|
| Small files, at 31,000 a second against 88,000 | 42 | 14 | 2.8, 3.0 | |
| Packages, by Zipf popularity | 0.61 | 0.37 | 1.6, 1.9 | 1.5: **missed** |
| An ISO | 0.55 | 0.31 | 1.7, 1.8 | 2 |
| 400 readers at 1 MB/s | 0.90 | 0.10 | 9.2, 12 | 2.5: **missed** |
| 4 KiB ranges | 28 | 5.0 | 5.6, 5.7 | 6 |
| Four indexes of 32 MB | 0.48 | 0.35 | 1.4, 1.4 | 3 |
| Packages over HTTPS | 1.30 | 1.38 | 0.94, 0.99 | 1.5 |
| The same, with the mirror behind nginx | 2.4 | 1.31 | 1.8, 2.0 | |

On a Xeon VM the mirror costs about the same and nginx much less, so the ratios for plain HTTP are worse. [The journal](big-mirrors.md) has those figures. For slow readers, [`write` alone](send-cost.md#the-roofline) costs more than the target allows.

A crowd asks for 10 Gbit/s in all, while a 10 MB change is published each second. With no readers, a change's lag is 0.10 to 0.12 s. The larger crowd ran with `--for 8s`.

| Downloads at once, three runs | 2,000, with the default memory | 19,000, with 2 GB |
|---|---|---|
| Gbit/s; nginx gives 10 | 10 | 10.2 to 11.7, making up for a slow start |
| CPU s/GB; nginx's | 1.18; 0.14 | 1.49; 0.63 |
| Peak memory, MiB | 167 to 174 | 859 to 975 |
| Refused or cut off | 0 | 0 |
| A change's median lag, s | 0.20, 0.19, 0.13 | 0.23, 0.25, 0.20 |
| Its worst, s | 0.20, 0.19, 0.13 | 0.27, 0.27, 1.06 |

The target is that a crowd gets its rate and adds under 1 s. With 19,000 both are met, with the two cores full. The third run, whose host was short of CPU, only just met the second. The machines allow too few open files for the target's 20,000.
The memory is the process's. The kernel's sockets held about 120 MB more for 2,000 downloads.

## A cache

    slipway-lab cache
    slipway-lab cache --size 1500MB --files 150000 --skew 1 --traffic 2

A cache with a tenth of the tree's size starts empty. Sixteen readers draw files by Zipf popularity and check every byte, while 20 publishes replace 2% of the files. Each run draws the ranks anew.
These are bytes sent for each byte fetched, over the last half of each of three runs, on three cores of a busy VM. The ceiling is a cache that knew the ranks and always held the top files.

| Tree | Skew | Sent over fetched | The ceiling | Target |
|---|---|---|---|---|
| 10,000 files in 1 GB | 0.8 | 1.7, 1.6, 1.6 | 2.1, 2.0, 2.0 | 4: **missed** |
| | 1.0 | 2.6, 3.4, 2.3 | 3.5, 4.4, 3.2 | 4: **missed** |
| | 1.2 | 7.7, 5.3, 5.0 | 10.4, 6.3, 6.5 | 4 |
| 150,000 files in 1.5 GB | 1.0 | 3.4, 4.4, 3.6 | 4.7, 6.0, 4.9 | 4: **missed** in two runs |

Its peak memory was 223 to 312 MiB. One cached download ran at 0.8 to 0.9 GB/s over loopback, since every object is hashed as it is read.

    slipway-lab cache --listed --skew 1
    slipway-lab cache --listed --skew 1 --runs 1 --size 300MB --files 3000 --traffic 3 --kills 10

A [listed cache](../docs/cache.md#get-readers) does far better, since the redirector sends it only popular files. Here it stands beside two mirrors, and carries a third of all bytes.

| | Measured | Target |
|---|---|---|
| Sent over fetched, from empty, for 10,000 files in 1 GB | 23.6, 22.1, 23.8 | 10 |
| Installs broken by a kill, of 16 that never retry, in ten kills | The cache's: 0 to 5. A mirror's: 0 to 13. | No more than a mirror's |

## The redirector

All of this ran on four cores of a busy VM, which were shared with other work. Each row is one run.

    sudo slipway-lab one-url --binary ./slipway --duration 9m --two-entries --seed 2

Stock apt, dnf, pacman and micromamba install an application and its library from two repositories, under one name with three redirectors and 20 mirrors, of which four are stale. A version comes every 4 s, and deletes the old packages.
A mirror is killed or frozen every 10 s, and a redirector every 45 s. Some clients keep their caches, and some wait 150 s before they install. Packages have 20 kB, so few strikes can cut a download.

| | Installs | Failed | Mixed: alone; at a shared address | Went back | Packages' bytes from mirrors |
|---|---|---|---|---|---|
| Two entries | 2,290 | 3 | 0; 1 | 0 | 97.7% |
| The same again, on busier cores | 1,685 | 3 | 0; 0 | 0 | 97.2% |
| One entry, for 6 minutes | 1,147 | 8 | 0; 0 | 0 | 96.8% |
| Two-pass rsync and nginx (`--rsync`), for 150 s | 766 | 97 | 0; 0 | 38 | |

Every failure through the redirectors was pacman's, at one that was frozen. A new visit got a version within 0.25 to 0.66 s at p99, and at most 0.1 s after half of the mirrors had it. The stalest index, at a shared address, had been superseded for 77 s.

With `--far 80ms --far-size 1500`, apt updates and downloads 100 packages in 2.85 to 2.91 s through a redirector, in 3.21 to 3.29 s through `setup apt`, and in 2.66 to 2.69 s from nginx, in five runs each.
Behind a delaying proxy, where plain apt is quicker, `setup apt` takes 1.4 to 1.5 times as long as a mirror's pinned URL.

    REDIRECTOR_CORES=0,1 WRK_CORES=2 go test ./e2e -run XXX -bench Redirects -benchtime 3x

With 600 mirrors, 2 million files by Zipf popularity and 100,000 clients, two saturated cores of a quiet machine gave 31,500 to 41,900 redirects a second in three runs of 10 s, with a p99 of 11 to 20 ms, in 735 MiB. **That p99 misses the target.**
The target is 25,000 at 10 ms. It is several times slower in its first half minute, while it fetches the manifest. [The journal](redirector-speed.md) has each change's share.

## Unpinned URLs

Stock apt 2.6 ran `update` from nothing and then downloaded five packages, over and over for a minute. Meanwhile a signed repository was published once a second,
and each publish replaced those packages and deleted the old packages and indexes.

| Sessions that failed | Indexes by hash | Plain indexes |
|---|---|---|
| A mirror | 0 of 408 | 0 of 404 |
| An origin node | 0 of 407 | 0 of 408 |
| A mirror behind nginx | 0 of 390 | 0 of 391 |
| The same without `Slipway-Connection` | 0 of 389 | 94 of 420 |
| nginx over an rsync copy (`--delay-updates --delete-after`) | 103 of 429 | 93 of 421 |

    sudo unshare -n sh -c 'ip link set lo up; journal/experiments/unpinned/run.py ./slipway 60'
