# Moving a tree from one store to another

## The problem
A mirror must copy 2 million files from cold within 200 MiB, fill a link with a 300 ms round trip, and apply a small
change in milliseconds. It learns what to fetch only by reading manifests, a level at a time, and the stand-in has a
folder for every few files. Relaying adds a constraint: a mirror can feed another while it is still receiving only if
both want the same objects in the same order.

## The design
Three stages run at once (`internal/transfer`). A **scout** fetches manifest nodes in batches, earliest in the tree first,
straight into the store. A **walker** goes depth first, waits for the scout where it must, and requests missing blobs in
batches of 4 MiB or 1,024. A **sealer** takes those batches in order and seals the nodes that the walker had left by then.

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
Every record is read into a fresh buffer; reusing those is the next gain.

## Whose fault is a slow transfer?
A trickling source and a slow link of one's own look alike, and any fixed deadline is wrong for either 1 Gbit/s or
1 Mbit/s. So `internal/fetch` counts bytes and not objects, leaves out time spent in its own limiter or store, and races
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

## Runs from cron
Retention counts only running time, so a mirror that runs for seconds an hour would keep versions for years. But it owes
retention only for versions that it has served, and `--once` serves none. It records the version from which that is true,
and drops those as soon as they are superseded.
