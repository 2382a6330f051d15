# Moving a tree from one store to another

## The problem
A mirror must copy 2 million files from cold within 200 MiB, fill a link with a 300 ms round trip, and apply a small
change in milliseconds. It learns what to fetch only by reading manifests, a level at a time, and the stand-in has a
folder for every few files. Relaying adds a constraint: a mirror can feed another while it is still receiving only if
both want the same objects in the same order.

## The design
Three stages run at once (`internal/transfer`). A **scout** fetches manifest nodes in batches, earliest in the tree first,
straight into the store. A **walker** goes depth first, waits for the scout where it must, and requests missing blobs in
batches of 4 MiB or 1,024 (2 MiB once many are in flight). A **sealer** takes those batches in order and seals the nodes that the walker had left by then.

Sealing in walk order makes the bookkeeping vanish. There are no counts of outstanding children: when a batch and all
before it have arrived, every node closed so far is complete, repeated files and folders included. The scout is only an
optimisation, since the walker fetches any node that it doesn't bring.

Two alternatives were rejected on paper and not built. One queue of nodes and blobs, served as answers come, loses the
order that relaying needs. A request for "all nodes beneath these" saves the first few round trips, but the server
can't know which nodes the mirror has, and announcements already carry the nodes of an ordinary update.

## Distance
The kernel had no netem, so `experiments/delaylink` delays packets between two TUN devices: real TCP (BBR), MTU 1,500,
300 ms. The tree was `slipway-lab tree --files 200000`, 2.05 GB on the wire. The machine, a 32-core VM, was shared and at
times heavily loaded. Each figure is from one run, sampled every 5 s. The losers are patches in `experiments/transfer`.

| Mbit/s once under way | 100 Mbit/s link | 1 Gbit/s link |
|---|---|---|
| No scout: a round trip for each node | 0.7 | not run |
| Scout, 4 batches in flight | 95 to 97 | 250 |
| Scout, 4 to 32 batches, opened one at a time | 97 to 100 | 820 to 920 |
| Scout, 4 to 48, opened in threes and closed at once | 69 to 102 | 890 to 960 |

Kept: the last, but closing lanes one at a time. Whole copies with it took 177 s at 100 Mbit/s, which is 92.5% of the link
from start to exit, and 26.9 s at 1 Gbit/s, which is 61%. The first 7 or 8 s bring almost nothing, whatever the size: they
go on connecting, the manifest's levels, and slow start on new connections. After that the 1 Gbit/s link averaged 89%. A
20 GB copy at 300 ms was not run.

Wrong guesses:
- I expected four lanes to fall short at 100 Mbit/s. They don't, because the kernel's window grows to megabytes.
- I expected opening lanes faster to shorten the 1 Gbit/s copy. It took 26.4 s before and 26.8 s after, for 16 MB more
  memory. The change stayed for its steadier rate, which is what a longer copy sees.
- I blamed a dip to 69 Mbit/s on 44 lanes closing together. With that fixed, a dip to 75-80 still comes every 12 s. That
  fits BBR's probe of the round trip on all connections at once, but I didn't confirm it.

## Loopback, 2 million files in 20 GB, tmpfs
| | |
|---|---|
| Cold copy (`slipway mirror --once`), at a load average of about 130 | 43.6 s, 139 MiB, 199 s of CPU |
| Small change, from announcement to switch, five runs | 3 to 10 ms, at most 29 kB beyond the payload |
| The same with 20,000 files | 6 to 17 ms |
| Restart to serving, after SIGTERM and after SIGKILL | 28 ms and 51 ms |

In a profile at 200,000 files, verifying took 22% of the CPU, the garbage collector 21%, storing 17% and the walker 6%.

## Lanes that opened themselves
A batch that lasted fewer than 16 round trips opened more lanes. But the round trip was the time to the first byte, which includes the wait for a core and the link's queue,
and both grow with the lanes. A log of each batch showed a mirror on one core, on loopback, at 48 lanes within a second, with a "round trip" of 20 to 340 ms. It held 200 MB
in flight, and its sealer ran so far behind that everything it counted had left the store's table. I had bounded that lag by the lanes, and wondered why it changed nothing.

Now lanes follow the lowest round trip seen to the source, and close while goroutines queue for a core, which Go's runtime reports. One core stays at four. The
[store's page](store-layout.md#the-cost-of-an-object-on-one-core) has the figures.

## Many cores
20 GB took 37 s, as long as one `dd`, so we blamed the single writer. The store already wrote four packs at once. A profile pointed to four lanes, each reading,
checking and writing in turn. A full batch that is over in 50 ms now opens more, up to 16. With that and the store's changes, 2 million files took 23 s at a load average of 70, and
1 million 9.9 s at 29.

Then the walker was the limit, with only 3 to 8 lanes in use: it reads, checks and decodes every node, and spent a sixth of its time waiting for the store's lock. Readers on spare cores
now ask the store its questions first. That moved the limit to the sealer, so four steps are sealed at once. On 16 cores at real-time priority, for 200,000 files:

| | Seconds | Of CPU | MiB |
|---|---|---|---|
| Before | 1.78, 1.77, 1.88 | 12.5 to 13.3 | 127 |
| Readers and four sealers, up to 64 lanes | 1.44, 1.56, 1.53 | 14.1 to 15.2 | 155 to 161 |
| **The same, up to 16** | 1.41, 1.32, 1.47 | 13.4 to 14.9 | 148 |

At ordinary priority on that crowded machine the three could not be told apart, and the one run of the last at 2 million files, at load averages of 60 to 108, took 43 s and 169 MiB. Holding the scout back, so that nodes are still cached when the walker comes, would
spare one core that work as well. It was not built: surveys wait for the scout to end.

### Sketches, and sealing in groups
17 rsyncs still beat that, 9.0 s to 13.7. In a profile on 32 cores the walker waited for a lane only 1 s in 8, so it was still the limit. The readers only warmed caches, and it then asked
every question again, through the same locks. Each change below moved the limit to the next:

| Limit | Change |
|---|---|
| The walker | A reader hands it a sketch of a whole subtree, with the store's answers. A "no" can go stale, so the walker remembers what the last 16,000 objects to arrive were, and asks again only for a sketch older than those. Its table of promises lost its lock. |
| The scout, which read back every node | It decodes each as it arrives, and rereads only those with child nodes, without caching them. |
| The sealer, reading runs for what had just been put | The index keeps its frozen table until the next checkpoint, and a near source gets half the lead. |
| The store's lock, for which six sealers waited 15 s in 4 | 32 nodes are sealed at a turn. The lock was held for only about a third of the time; I take the rest for handing it over. |

I expected the first to be enough. On eight cores it gained nothing that could be seen, and cost 30 MB with tiny files.

| At load averages of 22 to 80 | 0.2.0: s, s of CPU | After |
|---|---|---|
| The stand-in, 32 cores | 14.9, 153; 16.5, 154; 14.9, 160 | 12.4, 135; 12.4, 137; 12.3, 137 |
| 1.5 million tiny files, eight cores | 9.5, 39; 11.1, 34 | 8.2, 30; 9.3, 29 |
| 200,000 files, one core, CPU only | 9.6, 9.2, 9.2 | 9.3, 10.7, 8.7 |

The store's lock is what is left: every object passes under it twice. Splitting it would mean giving up the one step in which a seal counts its children.

## Distance, with a short queue
The spacing chosen here has since been [replaced](pacing.md).

The lab's link queues 50 ms, and there 0.1.0 got 69% of 1 Gbit/s. Each row is one copy of 2 GB at 300 ms with BBR, on four cores of a machine at load averages of 35 to 65, so a few points mean
nothing. "Link" is its use from the tenth second to the tail, judged from a sample each second. Drops are offload segments.

| 1 Gbit/s | Whole copy, s | Link | Drops |
|---|---|---|---|
| 48 lanes of 4 MB, the walker at most 144 batches ahead | 33.8, 30.6 | stops for up to 3 s | |
| The same, far further ahead | 26.7, 33.3 | about 80% | 47,000 |
| 28 lanes of 4 MB | 28.3 | 70% | |
| 18 of up to 16 MB: fewer, longer requests | 26.3 | 85% | |
| 96 of 8 MB | 31.0 | 90%, and a long tail | 12,000 |
| 64 of 1 MB; 40 of 2 MB; 128 of 0.5 MB | 27.5; 28.3; 31.3 | 70 to 75% | 6,000; 11,000; 11,000 |
| Started at a fixed rate just over the link's: 100 of 1 MB; 64 of 2 MB; 64 of 4 MB | 25.5; 25.3; 25.1 | over 90% | 1,800; 5,000; 17,000 |
| 64 of 2 MB, at gaps of 0.85 of a batch's time over the lanes | 26.3 | 80% | 13,000 |
| **The same at 1.15**, smoothed for longer (72 lanes in this run) | 25.1 | 90% | 6,000 |

Two things were wrong. A connection that had lost packets could take 10 s over a batch, and the walker, at its limit, stopped all the others. And lanes fell into step: sampled each 100 ms, the
link was full for 1.4 s and then a third full for 0.5 s. I expected small batches to cure that, and they formed convoys just the same. Spacing the starts did. A fixed rate was best, but
it has to be told the link's. The gap that was kept needs no estimate, and works only if it, and not the number of lanes, is what holds requests back.

At 100 Mbit/s that pacing at first lost badly, 68% over 55 s against 0.1.0's 82%: batches there wait on a full link, and their long times became long gaps. With each time capped at five round trips it
got 85.5% against 82.8%, over 50 s with the start included. Few lanes don't fill that link either: 65% with 4 of 4 MB, 72% with 8 of 2 MB, 81% with 16.

The scout's batches went from 8 of 1,024 to 16 of 256, since a new connection needs 2.7 s for the larger one; 24 of 192 started a copy about a second sooner.

A whole copy of 1 million files then got 78% of 1 Gbit/s, in 172 MiB, and one of 200,000 got 88.9% of 100 Mbit/s. Both still miss 90%.
The start still loses about 7 s: a second for the version, two for the upper levels, and then slow start on connections that open only as batches
succeed. Opening them all at once would swamp a 1 Mbit/s link before anything is known of it. Pipelining was not tried, since `net/http` has none.

## Whose fault is a slow transfer?
A trickling source and a slow link of one's own look alike, and any fixed deadline is wrong for either 1 Gbit/s or
1 Mbit/s. So `internal/transfer/fetch` counts bytes and not objects, leaves out time spent in its own limiter or store, and races
a source only when all requests together use under a quarter of what the link has been seen to carry. The rival starts
from the far end of the batch, so a false alarm wastes only what is in flight where the two meet. A race that ends level
lowers the estimate of the link. The cost: a pool with no history takes four times as long, 1.6 s, to question a source
that is slow but above 16 kB/s. On a real 1 Mbit/s link that was not enough: see [skipping ahead](skip-ahead.md#false-races).

## Slow mirrors
Most transfers end within 2 s, so all planning starts after that: saving the target, surveying what is left, comparing
with the newest version, and oldest-first passes. Passes are used only when the target may have to be given up, and only
those that hold 2% of the bytes, since each costs a walk of all that is unsealed.

With a 65 MB tree (59 MB stored), an 8 Mbit/s limit, 12 s of retention, a small change every 2 s and SIGKILL every 14 s,
a mirror gave up several targets. It was current within 70 s, having fetched 66 MB in all.

That run and the 1 Mbit/s link showed three faults, all fixed. The rate read zero while only manifests were arriving. An
update that couldn't be surveyed, on a full disk, showed the whole tree as left. And a survey begun early asked for the
same nodes as the scout.

`slipway-lab slow outlast` allows a tenth more bytes than the tree and its changes, and 0.1.0 passes or fails by the seed. It jumps every 3 s, and each jump drops four half-fetched objects, so I
tried two lanes on a link known to be slow (`experiments/transfer/two-lanes-when-slow.patch`). Three seeds went from 1.12, 1.07 and 1.43 to 1.08, 1.08 and 1.37, and `outpaced` from 1.05 times
its floor to 1.13, so it was dropped. The rest may be files that are fetched and then replaced by smaller ones, which the allowance leaves out; that was not confirmed.

## Runs from cron
Retention counts only running time, so a mirror that runs for seconds an hour would keep versions for years. But it owes
retention only for versions that it has served, and `--once` serves none. It records the version from which that is true,
and drops those as soon as they are superseded.
