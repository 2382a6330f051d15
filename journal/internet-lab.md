# Measuring the Internet fleet

The lag of 0.3.0 was tuned on a lab with no loss, BBR and, on real machines, 60 kB packets. With CUBIC, 1,500-byte packets and some loss it was ten
times longer. The lab had to show that gap before anything could close it. All figures here are from one shared machine of 32 cores, with Reno.

## The reader moves to the mirror's host

The old reader sat beside the publisher. It asked for `/latest` and then for a range, so a mirror in `asia` was charged two round trips and half a pause:
over 0.3 s of a 2 s target, and a whole timeout whenever one of those packets was lost.

| How the reader on the host learns of a version | Its CPU | The mirror's, for each routine publish 4 s apart | Late by up to |
|---|---|---|---|
| `/latest` every 10 ms | 9.4% of a core | 0.25 s | 10 ms |
| **A long poll of `/watch`, and `/latest` four times a second** | 1.0% | 0.08 s | about 1 ms, or 5 if another version has just come |

The guess was that a hundred requests a second on loopback would be free. Each one wakes two Go runtimes, and on a one-core host that would have taken more
than the mirror's real work. The long poll is the product's word, so it only says when to look: the clock stops on checked bytes.

Hosts' clocks differ by tens of milliseconds, and drift. Comparing them once at the start leaves up to 30 ms after ten minutes, and the newest exchange is
the worst, since it shares a queue with the publish. So every exchange is a sample, and the one in use is that with the least bound on its error: half its
round trip, plus 50 parts in a million of its age.

## Loss with no netem

The kernel at hand has no netem. The lab already held packets between two TUN devices for each host, which costs two trips through it for each packet and
knows only one delay for each host. Now the hub routes a packet through the lab once, and the source and destination choose the delay and the loss.

Turning offloads off would make each packet a system call, at over a core for 1 Gbit/s. Dropping whole offload segments would lose up to 44 packets at once.
So the lab draws a loss for each 1,500 bytes, and cuts the segment around those that are lost. A fleet of 40 then takes it 1.5 cores with a publish every 6 s.

| 40 mirrors, p99 of routine changes | All | `eu` | `us` | `asia` |
|---|---|---|---|---|
| 0.3.0 here, 3 publishes | 26.5 s | 8.6 | 4.7 | 26.5 |
| 0.3.0 on 248 real machines, with CUBIC | 14.7 s | 6 | 8 | 19 |
| The swarm here, 5 publishes | 3.3 s | | | |
| The swarm on those machines | 3.8 s | | | |

With 84 pairs the p99 is the worst pair, so the first row errs high. The shape is the same: one region sets the figure, and the swarm is several times ahead.

## The swarm at its best

The first swarm connected only to the ten neighbours that it was told of. Peer exchange, which libtorrent has on by default, lets a mirror find more.

| p99 | 40 mirrors, seed 1 | 50 mirrors, seed 2 |
|---|---|---|
| Ten neighbours only | 4.9 s | 4.4 s |
| **With peer exchange** | 3.3 s | 3.2 s |

Leaving it off would have flattered Slipway by a third, so it is on. Its other settings beyond the benchmark's were not tried one by one.

One setting was a handicap. With several connections allowed from one address, each retry of a neighbour opened a duplicate, and each end closed a
different one of the two. In a swarm of four, 2 runs of 6 then left a mirror unserved for over 10 s; at the default, none of 12 did. The table is from
before that, and its second row is 3.3 and 3.1 s both ways when run alternately. At the default, each member needs an address of its own.

Each host works out the torrents from the seed and the schedule, so nothing has to tell it of them while the run is on. The Python binding's
`wait_for_alert` crashed one session in a few dozen; the script waits on a pipe instead.

## The lab's own work was in the clients' times

To check an index, the lab makes the expected one, 32 MB of text. The first sessions of each version waited for that with their clocks running, and with a
version every 6 s they are more than 1% of all. The check now follows the clock's stop.
