# A mirror's CPU time for one publish

**The problem.** With 60 mirrors on one machine the p99 lag was 1.06 s. With 600 it was 1.7 to 2.4 s, and all 32 cores were busy during
each publish. The mirrors took 96 core-seconds a publish, where rsync in tiers took 55. Hashing was under a tenth of that.

All figures are from a 32-core VM with data in tmpfs, shared with other work (load average 60 to 140). CPU time for the same program
moved by a third between rounds, so the builds in each table ran side by side, with one seed:

    slipway-lab fleet --binary X --mirrors 40 --count 5 --warm-up 4 --settle 15s --drain 5s --sessions 6000 --seed 7

Times are milliseconds of CPU for one mirror and one publish (6 s), from `/proc/PID/task/*/schedstat`, by the mirror's downlink.

## Where it went

`perf`, with 150 mirrors on 8 cores, as shares of the mirrors' time:

| Work | Share |
|---|---|
| Waking up: Go's scheduler, futexes and the runtime's monitor thread | 28% |
| Writing packs | 11% |
| Reading sockets | 8% |
| Compaction | 8% |
| SHA-256 | 7% |
| Page faults and allocation | 7% |
| Writing sockets | 6% |
| Reading records back for children, with their CRC | 5% |

The count of context switches said more than the profile. A mirror on 10 Mbit/s was switched in 5,700 times a publish, about once a
packet, and cost 2.5 times as much as one on 100 Mbit/s that took in more bytes. Each wake-up of a Go process is several: the poller,
a second thread that looks for work, and the monitor, which then polls every 20 µs.

## What we kept

**Reusing buffers.** A fresh buffer for each object cost about a fifth of the CPU, in collection and page faults. With pooled buffers,
150 mirrors on 8 cores had a p99 of 1.9 to 2.1 s once settled. The profile above is from after this.

**One wake-up a chunk** (`wire/coalesce.go`). net/http reads a chunked body until the caller's buffer is full or the chunk ends. So a
large read names bytes that are certain to come, and `SO_RCVLOWAT` can hold the wake-up until they have.

**Timer slack** (`cmd/slipway/timers_linux.go`). With 1 ms of slack on every thread, the monitor's 20 µs sleeps last a millisecond.

| 26 mirrors, two warm-up publishes | 1 Mbit/s | 10 | 100 | 1,000 | All |
|---|---|---|---|---|---|
| Before | 63 | 213 | 85 | 126 | 125 |
| One wake-up a chunk | 43 | 77 | 78 | 119 | 87 |
| And timer slack | 31 | 64 | 66 | 100 | 73 |

The fetcher has since capped each read at 150 ms of its transfer's rate, so that it can tell a slow link from a stalled source. With that:

| 40 mirrors | 1 Mbit/s | 10 | 100 | 1,000 | All |
|---|---|---|---|---|---|
| Seed 7, both changes reverted | 50 | 180 | 70 | 91 | 102 |
| Seed 7 | 35 | 66 | 51 | 78 | 61 |
| Seed 8, reverted | 66 | 248 | 84 | 126 | 134 |
| Seed 8, with the rule for new connections below | 54 | 91 | 66 | 105 | 81 |

That is 40% less in all, but only 14 to 27% less on the fast mirrors, whose work falls between the announcement and the switch. At this
size the links set the lag, and it did not move.

### What they cost

- Unread bytes narrow TCP's receive window. The first version made a 10 MB fetch on new connections, at 1 Gbit/s and 100 ms, take
  1.22 s in place of 1.07. The fleet on one machine has no delay and could not show it; `experiments/delaylink` did. A read now waits
  for at most a sixteenth of what its connection has carried, and that fetch takes 1.08 s.
- On warm connections at 100 Mbit/s and 100 ms, the mean of 36 fetches was 1.04 s against 1.01 s. We did not find out if that is noise.
- TLS asks for bytes that may never come, so a mirror that fetches over HTTPS still wakes for each packet.
- Slack makes timers up to 1 ms late, and lets a blocked system call keep its processor about that much longer. Small files over HTTP
  ran at 93,000 and 90,000 a second with it, and 103,000 and 90,000 without. A cold copy of 20,000 files took 0.52 and 0.59 s against
  0.40 and 0.55 s. Two rounds on a busy machine can't rule out a small loss. Reads from a cold disk were not measured.
- Only a build without cgo can set slack on the runtime's own threads.

## What failed

| Attempt | Result |
|---|---|
| `SO_RCVLOWAT` with a 50 ms deadline on each read (`experiments/coalesced-reads`) | About 15% off the mirrors that don't relay, against about half without the deadline. Relying on the framing made the timer needless. |
| Raw system calls for socket reads, which don't wake the monitor | 92 ms against 97: too little for `unsafe`. |
| `TCP_CORK` round each relayed record, to merge its three writes | 92 ms against 92. |
| `GOMAXPROCS=1` | No clear difference in lag. CPU was 85 ms against 97, but a real mirror needs its cores for clients. |
| `GOGC=400` | No clear difference. Collection is now under 2%. |

We had blamed the goroutine that a relay starts for each awaited object. All of `relay`, apart from reading and sending records, was
under 1% of the profile, so it stays.

## What is left

| Work, with 40 mirrors | Share | |
|---|---|---|
| Scheduler and monitor | 23% | |
| Writing packs | 18% | Half is the kernel finding fresh pages. Copying into a frame, with its CRC, is 2%. |
| Reading sockets | 14% | Much of it is the lab's network, which runs in the reader's time. |
| SHA-256 | 12% | |
| Relaying | 10% | Half is reading records back, which a cache of recent frames would save. |
| Other requests | 5% | |
| Clean-up | 3% | It scans whole packs for a few survivors, but seldom during a fast mirror's transfer. |

An idle mirror takes 0.9 ms a second. Waking it to answer `/latest` takes 0.4 ms, so the lab's own polling adds to a lag that is already
long. The express lane could answer those, but only the lab would gain.

A routine publish to three nodes on loopback was acknowledged after 132 to 156 ms: about 12 to start the command, 50 to read and hash
with uploads under way, 25 to finish uploading, 45 for a follower to fetch, and 3 in the log. Only the follower's share could be hidden,
by [forwarding along the chain](publish-path.md).
