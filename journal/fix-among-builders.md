# A fix among builders

On real machines, while 400 builders added 1 GB to a stage, a small fix was acknowledged after 6 s, and one of 10 MB after 2.3 s in place of 0.3. The leader's four cores were 85 to 94% busy for 12 s.
It then worked alone for 4 s, and all the builders ended together at 16 s. A model did the work below, on four cores of a VM that lost 3 to 45% of its time to others.

## The roofline

| For 1 GB, at the leader | By arithmetic |
|---|---|
| SHA-256 of each chunk, and of each file that has several, at 1.5 GB/s | 1.3 s of a core |
| TLS, once in and once out to the chain, at 4 GB/s | 0.5 |
| Six copies through the kernel and four CRCs | 1.5 |
| 2,000 handshakes | 1 |
| A link of 1 Gbit/s | 8.4 s |

So the link should be the limit, at half a core. The profile here had 26 s, and was flat: system calls 29%, previews' nodes 12%, SHA-256 8%, handshakes 5%, AES 4% and keep-alives 4%.
An earlier real leader spent twice as long in the kernel as outside it, on a tunnelled network. No one cut would halve that, so most of the work went into who goes first.

## What the traces showed

Go gives each goroutine an equal turn, and TCP each connection. Beside 64 uploads, each step of a fix waited for a round of them all. So did each handshake: those queued for 2 s and timed out, and
their callers went on through a follower. Uploads also outran replication, which is why no builder ended before nearly all had.

## The changes

`experiments/stages/builders.py` gives the leader one core, and publishes 10 MB with 2.5 s between. Alone that takes 0.3 to 0.6 s. The builds took turns:

| s | Before | After |
|---|---|---|
| The median fix | 1.2, 2.1, 1.8 | 0.84, 0.87, 0.68 |
| The worst | 3.7, 3.8, 4.4 | 1.5, 1.7, 1.0 |
| The median builder | 29, 33, 35 | 21, 25, 23 |
| The last | 32, 37, 38 | **39, 41, 42** |
| The leader's CPU, with 7 or 8 fixes before and 11 or 12 after | 24, 25, 28 | 25, 25, 26 |

Each row below leaves one change out, in one run. With all of them the figures were 0.76, 1.2 and 35.

| Without | The median fix | The worst | The last builder |
|---|---|---|---|
| **Yielding:** one staged upload goes on for each round of the scheduler | 0.96 | 1.9 | 32 |
| **The pause:** staged bytes stop for 0.5 s for each MB of a version, up to 1.2 s ahead and half of the time | 1.1 | 1.9 | 29 |
| **A queue for builders' handshakes** | 0.65 | 1.2 | 34 |

So the pause is what the last builder pays for. [After a failover](failover.md#the-third-round) the leader makes none for 5 s. The third change gains nothing here, where two cores start builders no faster than the leader answers. It is meant for a real farm, and only a test shows that it works.

On one shared link of 800 Mbit/s, with 150 builders, the worst fix took 5.3 and 4.7 s without the pause, and 2.7 and 2.6 with it. The last builder went from 17 and 15 s to 21 and 20.
A lone stage of 800 MB took 9.3, 9.4 and 11.0 s before, and 10.0, 9.7 and 10.6 after.

**Previews are neither compressed nor sealed,** but for one seal of a group's last. Each builder rewrites a node in every folder, and the next replaces it. Writing nodes went from 12% of the leader's CPU to about 4%, in one profile each.
Builders are judged one at a time, so this should shorten the 4 s above.

**A landing pushes holders only what is new.** The store notes which tree made each of the last 16,384 blobs public, and only a version's own are pushed. That covers `--when-spread`, copies and reverts too.
It saves up to 16 MiB for each cell. It was tested, and not timed. A stage that lands within 5 s of spreading may still be pushed by a node that no mirror has asked for it.

## Not shown, or not built

- **Far nodes.** `slipway-lab farm release --link` needs more than four cores. In three pairs of runs, with 80 to 150 builders, the worst fix went from 10.7, 3.9 and 4.6 s to 8.9, 6.4 and 4.2, and the last builder from 34, 32 and 32 s to 39, 42 and 35.
  That shows the cost and no gain. The pause in replies to followers, and its limit on unsent bytes, are for that case.
- **Syncs.** A version's sync also flushes what a stage has written. Beside that lone stage a 20 kB fix takes 0.4 to 1.0 s on disk (0.2 to 1.7 before), 0.2 to 0.6 in memory, and 0.1 alone.
  Syncing only a tree's own packs would need the store to know which those are.
- **Small receive buffers** for builders, which fill during a pause. At 128 kB the worst fix on the shared link went from 2.4 to 2.0 s, and far builders would be held to 1 MB/s a connection.

## Wrong guesses

- *The stage's bytes are what a fix waits for.* The pause alone left the worst fix as it was, since that waited to connect, before it had sent a byte.
- *The worst fix went from 15 s to 0.75.* The script had changed between those runs. Its first form started the builders from 400 threads of the process that timed the fixes.

## Large inputs

These are single runs under `slipway up`, with three nodes and two mirrors on the same four cores, before the changes. Each time includes about 0.25 s of the stopwatch. No answer was wrong.

| s | Staging | `get --stage` | Spreading | Landing |
|---|---|---|---|---|
| 200,000 new files | 14 | 7.6 | 7.4 | 7.6 |
| A rebuild of nine in ten of them | 21 | | 6.2 | 8.5 |
| 5,000 revisions, 32 at a time | 21 to 25 for each thousand | 0.7 | 1.7 | 0.6 for each half |
| 50 stages at once | 1.4 | | 2.9 | 1.7 |

1,000 tags took 20 s, 16 at a time. One more file for the largest stage took 0.4 s, but 2.8 s after a version, which has the preview made again.
Moving 190,000 files took 12 s there, and copying them 7.7.
