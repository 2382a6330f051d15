# A 10 MB publish to a far leader

On release day it took 5 to 14 s to be acknowledged, and a fix has 3 s to reach the fleet. A design that cuts 12 to 15 s to about 4.5 is in
`experiments/far-uploads/wide.patch`. **It is not in the product**, because [its checks are unfinished](#before-it-can-go-in). It also misses the 3 s.

    slipway-lab farm --congestion reno --loss-percent 0.5 --afar routine

The publisher is 150 ms from the leader, and the nearer follower 80 ms. Every path between sites has the same loss. Hosts ran Reno, since the machine doesn't
allow CUBIC in a namespace. Figures are medians of 3 to 9 publishes. Up to eight runs shared three cores of a busy machine.

## Where the time goes

| One run each, in seconds | 0.1% loss | 0.5% |
|---|---|---|
| All of it | 4.5 | 14.4 |
| The upload alone (`--afar side-by-side`) | 6.1 | 14.0 |
| Replication alone (no `--afar`) | 1.2 | 4.3 |

The upload is nearly all, and replication hides behind it. Reno carries about 1.22 × 1,448 bytes / (round trip × √loss): at 150 ms, 372 or 167 kB/s.
A batch of 2 MiB has one connection, and so takes 5.6 or 12.6 s.

## The floor

48 connections carry 10 MB in 0.6 or 1.25 s. TCP, TLS and the request add three round trips, and the log 80 ms: **1.1 or 1.8 s**.
The patch spends eight round trips, not three: three to begin, one to ask, two to connect, `missing`, and the request. That makes 1.9 or 2.5 s.

## The options

The patch has four parts:

1. For a leader that took 20 ms or more to connect to, the first 16 batches go in parts of about a chunk, over 48 connections.
2. The publisher asks first, and only with four parts or more. The leader grants 192 connections at once and 48 a second, among all publishers. Small publishes make no new call.
3. If no part ends for 2 s, the rest goes whole.
4. The leader pushes over 48 connections, not 16. It pushes an upload's first 16 MiB, where it pushed 16 batches, which parts make small.

| By itself at 0.5%, one run each | Today | 16 connections | 32 | 48 | 64 | 96 |
|---|---|---|---|---|---|---|
| The upload | 14.0 | 5.2 | 4.0 | 3.7 | 4.0 | |
| Replication | 4.3 | | 2.8 | 2.3 | 2.0 | 2.2 |

| Together, one run each | 0.1% | 0.5% |
|---|---|---|
| 1 and 2 | 3.6 | 4.9 |
| and 48 connections for the push | 3.6 | 4.8 |
| and the push counted in bytes | 3.2 | 4.7 |

| Alternately, three runs each | Today | 1, 2 and 4 | Slowest publish: today, patched |
|---|---|---|---|
| Far, 0.5% | 15.3, 12.3, 12.0 | 4.7, 4.0, 4.6 | 19.0, 5.4 |
| Far, 0.1% | 4.6, 6.1, 5.3 | 3.2, 3.1, 3.3 | 10.4, 4.3 |
| Far, no loss | 2.6, 2.6, 2.6 | 2.6, 2.5, 2.5 | 3.1, 2.7 |
| Beside the leader, 0.5% | 3.5, 2.7, 4.4 | 2.1, 1.9, 1.8 | 4.8, 3.4 |
| Beside the leader, 0.1% | 1.4, 1.8, 1.3 | 1.0, 1.2, 1.3 | 3.3, 1.8 |

With part 3 as well, the first row was 4.6, 4.8 and 4.3 s, and 6.2 at worst.

## What it costs

| The publisher's uplink (`tbf`, no random loss), one publish each | Today | Without part 3 | With it |
|---|---|---|---|
| 10 Mbit/s | 9.9 s | 10.4 | 10.7 |
| 4 Mbit/s | 22.4 | 23.9 | 25.3 |
| 1 Mbit/s | 87 | **stopped at 170** | 90 |

`burst` had a p99 of 9.1, 14.4 and 16.0 s today, and 14.9, 14.0 and 11.9 patched: no difference shows through the noise. The first of each was without part 3, and only that pair
ran all the lone rows: `small` 0.140 against 0.145 s, `routine` 0.33 against 0.35, and `side-by-side` 0.16 for both.

## Wrong guesses

- The leader's CPU was thought to be the only thing that many connections could hurt. A slow link is another. Probably starved connections stay silent for over 2 s, and are
  given up before a chunk has arrived. That was not traced. Today's uploads of 64 MB open 32 connections, and were not tried on such a link.
- Width was to bring the upload to its floor, but past 32 it gains nothing clear. The likely limit is a large chunk on a connection that lost a packet early.

## Before it can go in

- A burst of far publishes that are large enough to ask. With 400 of 1 MB, neither program's run ended in the 60 s allowed.
- A test of part 3, a fault run with far publishers, and the lone rows three times.

Not tried: sending a straggling part again on an idle connection; the grant inside the ticket, which saves a round trip; moving the lead to the publishers' region.
That last looks best: beside the leader, today's program takes 1.3 to 1.8 s at 0.1%, and with part 4 about 2 s at 0.5%.
