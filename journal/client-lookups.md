# A few files from far away

## The problem
Twenty-five files took four exchanges, as designed, and 7.4 round trips. A new TCP connection carries 14 kB in its first round
trip and doubles from there, and the proof of 25 scattered paths is some 80 kB. The test that counts exchanges and a delaying
proxy both missed this. It shows only with real TCP over a delayed link, as in `slipway-lab bench far-get`.

## Options
- **Smaller nodes** would shrink the proof, but change every tree's id. Not built.
- **A larger initial window** gave 441 ms ([speed](speed.md)), but is a setting on 600 volunteers' routes.
- **One request for the head, the proof and the files.** The head comes from three mirrors and the files should come from one, so
  there would be two kinds of pin, and two places that keep the floor. Not built.
- **The lookup beside the head.** Chosen. A lookup with no tree means "your newest". What it brings is only objects, checked
  against their hashes, which nothing can reach until a verified root leads to them. So the pin runs as before and knows nothing
  of it, and a reply from the wrong version wastes bytes and does no other harm. To a 0.1.0 server no tree is the empty tree, so it
  answers with nothing, and the usual lookup follows on the connections just opened.

Small files ride in the same reply, and the paths are shared among several connections, whose first flights add up.

## What was measured
`get` of 25 random files of up to 16 KiB from 300,000, at 100 ms, by a new client; medians of seven on a busy VM. The mirror's
costs are means of 150 fetches on a near link, taken twice.

| Client | Mirror | Time | Mirror's bytes | Mirror's CPU |
|---|---|---|---|---|
| 0.1.0 | new | 715 ms | 108 kB | 3.3, 3.2 ms |
| One connection | new | 537 ms | | |
| Four | new | 362 ms | 117 kB | 4.5, 3.0 ms |
| **Eight** | new | **339 ms** | 129 kB | 4.8, 4.3 ms |
| Sixteen | new | 334 ms | | |
| Eight | 0.1.0 | 464 ms | | |

Eight leave room for a larger proof in two flights: at 2 million files the lab measured 334 ms. Three files went from 436 to 222 ms,
25 of any size from 811 to 509, and 400 of any size from 1,439 to 1,250.

### Connections opened later
Opening more for content, once its size is known, costs a round trip and saves two ([the patch](experiments/new-lanes)).

| `cat` at 100 ms | 0.1.0 | Open connections only | Opening more |
|---|---|---|---|
| 300 kB | 843 ms | 753 | 724 |
| 1 MB | 1,024 | 944 | 831 |
| 3 MB | 1,192 | 1,091 | 1,006 |

It gained nothing for 25 or 400 files, and behind a nearby proxy, or on a connection that is already fast, the round trip is a plain
loss. So content uses only the connections that are open, and only a lookup of 64 paths or more opens others.

## What it costs
- Each connection repeats the top of the proof, and the mirror accepts up to nine where it accepted one.
- The early lookup goes to the first mirror drawn. If that one is behind, or 50 ms slower than another, it is cancelled, and the
  session takes the usual exchange more on one connection.
- The caller must know its paths when it pins. A program that first reads the index gains one exchange for the index and one for
  the small files, but not the extra connections.
- A lookup can't be resumed or raced as `/objects` can, so a reply carries only 128 KiB of content. One that brings under 14 kB
  in about a second is dropped for another server; what it had brought is kept, and named in the next request.
