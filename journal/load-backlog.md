# A load that fed its own backlog

## The problem
On [real machines](real-machines.md), twice, `slipway-lab load` had over 300 sessions under way within a minute of shaped links, and ran 32 GB out of memory.
There were three suspects: clients that stick to a slow mirror, sessions that hold too much, and the lab's choice of mirrors.

## What it wasn't
**Clients leave a slow mirror.** On a simulated clock, a new client read a 32 MiB index (12.5 MB sent) with a first mirror at 150 to 300 ms and spares at 150 ms:

| First mirror's uplink, Mbit/s | 500 | 50 | 21 | 15 | 5 | 0.5 |
|---|---|---|---|---|---|---|
| Time, s | 2.0 | 2.9 | 5.7 | 4.5 | 7.3 | 9.8 |
| Its share of the bytes | all | all | all | 53% | 27% | 4% |

One that fell from 500 to 0.5 Mbit/s in mid-read took 3.6 s. The lab also sends under one session in a hundred to the two slow classes.

**A session's memory was half the lab's.** A whole `slipway cat` of the index peaks at 64 MB when new and 29 MB when returning. The lab added a 32 MB copy with
`ReadFile`, and the garbage collector's headroom came on top.

## What it was
A session that should have been a returning client's became a new client's whenever no returning one was idle. A new client takes 13 MB from a mirror, writes 32 MB
to disk and uses several times the CPU; a returning one takes about 0.1 MB. So once sessions took longer than the idle clients lasted, nine in ten grew a hundredfold, and
took longer still. At 22 a second that is 290 MB/s, half of it from a twentieth of the mirrors. A load starts with no returning client, so it began in that state, and
left it only if the links were fast enough.

On one busy machine, with the 32 MB index, 55 s of load, and links shaped while it ran:

| Fleet | Before | After |
|---|---|---|
| 20 mirrors, 80,000 an hour, shaped after 3 s | 400 under way at 32 s; stopped at 16 GB | 0 of 1,150 failed, p99 0.75 s, 161 MB |
| 60 mirrors, shaped after 25 s | Recovered from 3.4 GB; p99 4.4 s | 0 of 1,150 failed, p99 0.84 s |
| 60 distant mirrors, 40,000 an hour, shaped after 25 s | 400 under way at 40 s; 2 finished | 0 of 575 failed, p99 3.7 s, 332 MB |

Memory was sampled every 4 s. The machine was about twice as busy for the last row's first run as for its second. The real machines' records were lost, so we can't say
which of links, disk and CPU was full there.

## The fix
Returning clients take turns whether busy or not, as processes may share a state folder, and the schedule starts after one has the index. The index is checked as it
streams, new clients under way have their own bound, and each session is written when it ends. At ten times the standard rate on four busy cores,
where most sessions were refused, memory levelled off at 2.9 GB.

A run's first seconds are lighter than they were, since they no longer consist of new clients. Real clients have no such feedback: a slow mirror doesn't empty their caches.
