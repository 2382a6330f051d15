# Sending a change as deltas

## The problem
For a small change a mirror moved 34 kB beyond the payload, and rsync, told the paths, 15 kB. Some 27 manifest nodes and four chunks of the
index were sent whole, though each differs from one that the mirror holds by a hash or a line.

## How to encode
`experiments/deltas` publishes 40 changes to each of two trees, and prices each way of sending them. One is the stand-in's small change at
200,000 files. The other is Debian 12's real `Packages`, 50 MB, with the real stanzas of three source packages' security updates put in each time.
Bytes include ids and headers. The designs with a base for each object were given the best base for nothing.

| Mean kB for a change | Stand-in: 27 nodes | 4 index chunks | 34 small files | Debian: 7 nodes | 5 index chunks |
|---|---|---|---|---|---|
| Whole, as in 0.1.0 | 29.9 | 38.3 | 24.4 | 6.3 | 30.7 |
| Each against a base, keeping its head and tail | 7.1 | 1.4 | 24.4 | 1.5 | 10.5 |
| Each against a base, by zstd | 5.2 | 0.9 | 23.5 | 1.2 | 4.3 |
| **One zstd frame against all that the change drops** | **3.7** | 0.4 | 17.4 | **0.7** | 1.9 |

The single frame is the smallest, and the least code. Nothing has to pair an object with its base: the bases are the same diff, run backwards.
Ids needn't be sent, since the receiver hashes everything anyway. It needs one encoder and not 27, so it took 0.9 ms to make against 15.
The codec byte that records had kept for deltas went unused, and so neither a store nor `/objects` can ever meet one.

It has a limit: the encoder's hash table forgets the start of a long dictionary. With 490 kB of nodes the fastest level sent 372 kB and the
default 84. With 4 MB of Debian's chunks the default sent 302 kB, and a frame for each 172. So a patch stops at 512 KiB, and its level follows its size.

## What to encode
Both candidates put the patch in the announcement, where it is made once and relays pass it on as it came. Three alternating runs of
`slipway-lab bench import copy update --files 10000 --seed 7 --repeat 21`, on four cores of a busy VM:

| | Whole | **Nodes** | Nodes and edited text |
|---|---|---|---|
| Update, ms | 6.2, 7.4, 7.3 | 7.2, 7.4, 7.4 | 11.3, 10.5, 11.4 |
| Moved, for a payload of 301 kB | 337 kB | 314 kB | 276 kB |

I built the one with text first, and expected it to cost a millisecond. It took 18 to 25 ms. Decoding was 1 ms of that. The rest was compressing
the objects again for the store, on four encoders that the garbage collector had usually emptied from their pool since the last publish. One encoder,
kept for good and used only on text, left 2 to 4 ms. That can't be skipped: a mirror serves records as it stores them, so the chunks that every returning
client wants would be two to four times the size. And it can't overlap the transfer, which would ask for the same chunks.

Nodes are mostly hashes, and can be stored as they come. They alone close the gap, at no time that we could measure, so they are what is built.
The loser is `experiments/deltas/text.patch`. By arithmetic its 38 kB repay their 4 ms on links below about 75 Mbit/s, so it is the next step if bytes
come to matter more, as they might for the origin in a burst.

## The result
`slipway-lab bench import copy update --tools slipway,rsync`, in kB moved:

| Files, seed | 200,000, 7 | 20,000, 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| Payload | 240 | 189 | 206 | 164 | 229 | 288 | 307 |
| Slipway | **253** (was 280) | 191 | 216 | 170 | 238 | 292 | 320 |
| rsync | 257 | 199 | 225 | 184 | 245 | 299 | 321 |

The lead is thin, and it belongs to this change: each further place edited in the index costs us 9 kB, and rsync only a block.

At 20,000 files, four alternating runs of 31 updates took 7.5, 8.8, 8.8 and 6.3 ms before, and 8.0, 7.5, 7.5 and 7.4 after. That leaves out making the patch,
which happens while the lab has the mirror paused. It took the origin 1.4 to 6 ms, once for each publish, before small patches had the fastest level.

In a fleet of 30 on four shared cores, with 10 MB every 2 s (`fleet --mirrors 30 --interval 2s --count 12 --warm-up 2 --settle 15s --seed 7`):

| Lag, s | p50 | p99 |
|---|---|---|
| Before | 1.00, 1.02, 1.05, 1.04 | 1.12, 1.33, 1.26, 1.55 |
| After | 1.02, 1.01, 1.02, 1.19 | 1.84, 1.12, 1.56, **9.08** |
| A later commit, mirrors not asking for patches | 1.12, 1.07, 0.99, 1.00 | 2.47, 2.45, 1.09, 1.11 |
| The same, asking | 1.00, 1.06, 1.00, 0.99 | 1.10, 2.16, 1.80, 1.10 |

The 9 s run had ten mirrors late for its first counted publish, and had caught up by the seventh publish. I didn't find its cause. It prompted the last two rows,
in which the long tails come with patches or without. A traced fleet met one missing base in some 590 patches.

A fleet drawn half from 0.1.0, origin nodes included, took a small publish a second while leaders and relays were killed. Every fast mirror served every
version, with a p99 of 0.24 s.

## What it costs
- A mirror stores patched nodes uncompressed, and sends them so in lookups and to mirrors that ask for no patch. All of the stand-in's manifest is
  117 MB that way, against 107 ([shape](manifest-shape.md)).
- A mirror that lacks a base, as one that skips versions may, asks again: a round trip, and those that it feeds get whole nodes that time.
  So do those fed by a 0.1.0 relay.
- A tree of 500 files has only 8 kB of nodes in a change, and the patch 2.8. The origin's copies in a burst on that tree were 4.18 before and after.

## Returning clients
A client 40 changes behind fetches 96 chunks of the stand-in's index, or 191 of Debian's.

| | Whole | Head and tail | A frame each | One frame, at the better level |
|---|---|---|---|---|
| Stand-in, kB | 862 | 50 | 28 | 10 |
| Debian, kB | 1,148 | 431 | 172 | 81 |
| The mirror's time on the stand-in, ms | | 23 | 91 | 35 |

That looks like most of the fleet's traffic, but the one client in ten that is new takes 13.8 MB. The mean session's index would go from 2.2 MB to 1.4,
a third less. Clients are at hundreds of different versions, so little can be shared, and a session that costs a mirror 2.5 ms would cost it ten
times that. It was not built. Clients now use [the mirrors' own patches](content-patches.md#clients-and-publishers) for compressed indexes.
