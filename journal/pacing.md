# Filling a long, fast link

## The problem
A cold copy of the stand-in at 300 ms got 82% of 1 Gbit/s, and the target is 90%. The start explained four points, and nothing explained the rest.

Every run below is `mirror --once` through the lab's far link (`network.AddFarHost`, a 50 ms queue, BBR), sampled each second, on eight cores of a VM
at load averages of 30 to 50. Most were stopped after 32 to 45 s and ran two at a time. "Steady" is the link's use after the twelfth second, of at most about 97%.

## Was it the lab?
In part, perhaps. The delay line passed packets one by one, its main thread showed 100% of a core, and one connection saw a round trip of 399 ms on a link
that can queue 50. It now passes offload segments whole, as the lab's other links do. Through it 32 plain TCP streams hold 93%, so it is not the limit. But
0.2.0 was no better through the new line than the old, and the two were not compared at equal load.

## What the trace showed
The link was full for three or four seconds and then at 56 to 72% for one. Batches were spaced by how long recent ones took, which is a loop with the wrong
aim: it speeds up until the queue overflows. Lost packets then made batches late, the late ones held all 64 lanes, and their times slowed the pace for seconds
after the link was clear. Now and then a connection that had lost packets took 9 to 12 s over a batch, the walker reached its lead, and everything stopped.

The start lost 9 s, not 7. The first blob was asked for after 4.9 s, most of it spent on 200 kB of nodes over new connections. Then lanes opened in generations, each
taking 2.5 s to get going.

## What was tried
| | Steady | Drops |
|---|---|---|
| No spacing, 8 MB batches, 64 lanes; 40 lanes | 83; 84 | 16,000; 31,000 |
| Spaced as before, 128 lanes of 1 MB; 96 of 4 MB | 80; 78 | 13,000; 29,000 |
| The same with half of 128 lanes kept spare | 90 | 4,000 |
| Told a rate a few percent over the link's, 128 lanes; 84 | 82, with a stop; 91 | 8,000; 4,000 |
| Told a rate just under the link's | 95 | 2,000 |
| Steered by the queue, as the pool's round trip shows it | 90 and rising | 0 |
| **Steered by the quickest answer to a short request** | 93 to 96 | 500 to 9,000 |

The fixed rates settled it: a little too fast costs more than a little too slow, so no estimate of the link's rate will do without feedback. TCP doesn't
supply that. A connection that sends 1 MB and then idles never leaves BBR's start-up, and sends each batch at nearly three times its last rate.

The feedback is the time to an answer's first byte, less the lowest round trip. `pace.go` holds the least such time in each round trip near 10 ms. Its two terms, for
the queue's growth and its size, are there because a rate acts on a queue only a round trip later, and size alone would swing. A whole copy with a target of 15 ms got 89.6%,
since the queue still overflowed about every ten seconds. With 10 ms two copies each got 91.1%, in 163.8 and 163.7 s and at most 174 MiB. Those two ran at real-time priority.
0.2.0's whole copy was not repeated through the new line.

Three smaller changes went with it:
- **A straggler is asked for again** once half of the lead waits behind it. I first did that by the clock, which cut off new connections that were merely starting.
- **Lanes open by the bytes that arrive**, one for each 32 kB in a round trip, until the link is first full. A slow link never shows enough to open any.
- **The scout's first batches are 32 nodes.** With the last change, that brought the start's loss to about 7 s.

## Wrong guesses
- I took 120 ms of delay at the start for a queue. It was the request: 21 kB of ids, paced out by the mirror's own BBR. Only requests for up to 128 blobs are timed now,
  and one in eight is kept that short so that a tree of tiny files has some.
- Probing faster the longer the queue stays empty overshot to 1.25 times the link, and lost three seconds. The pace now stays within 8% of what is arriving. The price is
  a climb of up to 8 s from about 75% if the start ends with too low a guess.
- Counting any queue under the target as empty made the model in `pace_test.go` overflow at 300 ms.

## What it cost elsewhere
At first all of this applied to every link past 50 ms, and 300 MB at 100 Mbit/s and 100 ms took 29.1 s against 0.2.0's 26.5. It had 71 connections, where 0.2.0 kept about a dozen
busy, and a copy ends with its slowest. Early lanes are now only for 200 ms or more, and small, paced batches only for 64 lanes or more.

| Seconds for 300 MB at 100 Mbit/s | 0.2.0 | Small batches from 5 lanes | **From 64** |
|---|---|---|---|
| 100 ms | 26.5, 26.6, 26.5 | 28.2, 27.6 | 26.4, 26.7 |
| 150 ms | 28.0, 27.4, 28.4 | 33.6, 30.9 | 27.6, 27.7 |

A third of the lanes ignore the pace. Otherwise another's download, keeping the queue long, would starve the copy. That case was not measured, and nor was CUBIC. A link whose queue
holds under 40 ms never looks full, so it gets 128 unpaced lanes.

## What is left
At 100 Mbit/s and 300 ms the link is full throughout, and then the last batches crawl: 300 MB take 37 to 51 s, against 24 s at the link's rate and 41 s for 0.2.0. Over 100 connections
each have a tiny share, and BBR is slow to take up what the others leave. Retrying the oldest batch as lanes fall idle gave 38.7, 42.7 and 37.2 s against 44.6 and 39.4, which
is no evidence, so it was dropped. Fewer lanes on such a link is the thing to try.
