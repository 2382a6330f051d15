# Knowing the links, and planning on them

## The problem

On 284 real machines the routine p99 was 4.7 s, where the simulation with true figures gave 3.0 s. The fleet had been seeded and
then shaped, so every figure was wrong at once, and the new ones were taken under load. One machine shows the same. With 80 distant
mirrors, 0.1.0 ended a run with gigabit uplinks (500 Mbit/s) read as 17 to 444, most of them near 120, and a quarter of all mirrors unmeasured.

The runs below are `slipway-lab fleet --distant --seed-unshaped --warm-up 0 --sessions 10000`, with the fast mirrors' MTU raised to 30,000
([the patch](experiments/large-packets.patch)). That is nearer the real machines' 60,000, and at 1,500 the lab's own forwarding is the
bottleneck. The machine was shared, at a load of about 40 on 32 cores, and each is one run.

## Options

| Design | Why or why not |
|---|---|
| Transfers alone, by peak rates or the kernel's delivery rate | Not built. They give lower bounds, and the plan sets them: a relay with four 10 Mbit/s children shows 40 for ever. A slow transfer doesn't say whose link was slow. |
| One booked reference | What 0.1.0 did. It reads the slower of two links, and after a change the reference's own figure is wrong too. |
| **Eight references at once, with transfers raising the doubt** | Chosen. Their sum outdoes the link without anyone knowing which are fast, so there is nothing to book. |

Probes therefore stay. One moves about 10 MB on a 100 Mbit/s link, and at most 60 MB.

## Reading a burst

| Tried | What it read | Change |
|---|---|---|
| The fastest half of the bytes, ending when that half outlasts two round trips | 500 Mbit/s as 38 to 609. The ramp was far slower than doubling, and passed for a plateau. | End only when the rate stops growing. |
| Packets delivered times their mean size | 50 as 54 to 140. Packets grow during a burst, and the fastest half caught slow start's overshoot. | Count acknowledged bytes, over the two windows that were level. |
| That, on 16 connections | 500 as 267 to 503 | See below. |
| With the receive window opened | 500 as 414 to 480; 50 as 41 to 84; downlinks of 100 as 75 to 129 | Kept. |

**The slow ramp was the receiver's.** `TCP_INFO` showed some connections still offered 58 kB after 1.7 s, and limited by that for three
quarters of the time. With large packets, Linux's tuning can wait for ever to see a window's worth in one round trip. Raising
`SO_RCVLOWAT` for a moment enlarges the buffer and leaves the tuning on. Every connection that Slipway dials now does so, and a first publish over cold
connections fell from a p99 of 2.9 s to 1.9 s, at 30 mirrors. Under `--download-limit` it opens them [less far](reading-servers.md).

Downlinks are counted as the program reads them, so a lost packet hides the bytes behind it. The level rate read 100 as 46 to 98, and the
fastest half read it as up to 268. The lesser of the second and one and a half times the first is used.

## When to measure

| Policy, at 60 mirrors | p99 of each publish after shaping, in seconds |
|---|---|
| 0.1.0 | 6.5, 13.6, 9.4, 7.3, 3.4, 4.9, 4.1, 3.5, 4.1, 3.2 |
| Repeat a reading until two agree; doubt after any collapse | 6.3, 9.3, 7.2, 6.4, 6.0, 10.5, 14.9, 9.5, 4.1, 2.3 |
| **Believe one reading; only the first collapse cuts the wait short** | **8.4, 6.9, 2.0, 1.7, 1.6, 1.5, 1.8, 1.9, 1.7, 2.2** |
| The same with another seed, and an MTU of 60,000 | 10.1, 8.8, 3.9, 1.9, and 1.5 to 2.2 for the next fourteen |

The wrong guess was that more readings are safer. Probes slowed the transfers, which called for more probes, and each mirror made six or seven. Keeping the
better of two readings also kept the one from before the change.

With the leader and four relays killed in every third publish, the survivors' p99 was 2.2 s over nine. With no distance and ordinary packets, at 50 mirrors,
the p99 was 1.15 s against 0.1.0's 1.22 s.

The simulation found three more things:

- **Stale figures rise.** As others measure again, the unmeasured look strongest and go to the top. At 600 mirrors that made publishes three to five
  take 15, 12 and 7 s. Once one link in 30 has halved, all older figures are now set aside, and the third publish takes 2.0 s.
- **A plan for slow links hides fast ones.** When the gigabit class went from 100 to 1,000 Mbit/s, ten mirrors noticed and the p99 stayed at 4.5 s. With eight
  spot checks for each rise it is 2.7 s at the third publish and 1.9 s at the fourth. Smaller rises, or one within 30 s of the last measurement, took five or six.
- **Mirrors learn of a plan one by one,** so a parent and child that swap would wait on each other. A move now waits until the new parent is no longer below.

## Geography

Simulated, with 300 mirrors in three regions, 10 to 150 ms apart:

| Parents | p99, each connection in slow start | p99, a first window of 600 kB |
|---|---|---|
| By depth | 2.85 s | 1.42 s |
| Near, by true round trips | 1.91 s | 1.30 s |
| Near, by round trips to eight landmarks | 1.91 s | |

So it pays most where connections are cold, as they are when publishes come minutes apart. Landmarks were preferred to a coordinate system, since they need no
rounds to converge and nothing that a new leader must learn again. Where distances are random for each pair they gain nothing: 2.98 s at 600 mirrors.
The lab's distant fleet is a star, so only the simulation has tested regions.

## A cold fleet

This has since been [done another way](cold-fleet.md).

Nobody measures during a first copy, so the plan assumes room for two children. What matters is that nobody is moved under a relay that is far behind. Mirrors
keep their places, newcomers take free ones, and a relay that finds none pushes out a leaf and adopts it. In eight random orders of 300 arrivals, 57% of them relays, every relay
ended with two children or fewer, after 2 to 41 moves in all. The tree is deep, 9 to 22 hops, since at that share each arrival adds only 0.14 of a place.
Under half, relays must take three.

Real processes showed what that test had missed: the end of the copy. With 20 mirrors on equal 100 Mbit/s links, 305 MB each and joining over 13 s, the first
to finish measured their links, the plan reordered everyone, and relays landed under others far behind them. Now nobody measures until the copy is whole, and the tree stands
to the end. The last mirror took 78 s, with 4.6 copies from the origin, probes included; 0.1.0 took 75 s with 7.8. One mirror needs 26 s, so two children each would allow 64 s. One run with no
backups to draw on took 66 s, which suggests that a draw on a full relay only takes from its own children.

## Check-ins in a burst

Each switch brought a check-in. With a small change every second, and 100 mirrors on one machine, the origin sent 4.40 copies; with at most one such
check-in in 5 s, 4.20. That difference grows with the fleet, and at 600 mirrors would be 1.2 copies, more than the 0.5 by which the target was missed. A report now
carries the time of each switch since the last, so the status page's lags stay right.

## A claim to another's URL

The register kept one mirror for each URL, the last to claim it. In a test an impostor drew all four complaints about a relay, which so escaped suspension. Proving ownership would
have the origin call addresses that mirrors choose, and letting the first claim win lets an impostor evict the owner after an election. Instead a complaint goes to the mirror that the plan gave at that URL.

## Check-ins on a full link

On [real machines](real-machines.md), mirrors on 1 Mbit/s often failed to check in. The lab's links queue only 50 ms, and never showed it. With that raised to 6 s for
the 1 Mbit/s class, as a home router's might be, they did. The call's 5 s was only part of it: 2 s of silence dropped the connection and the leader's address, so the next
try needed a TLS handshake through the same queue. A probe's greeting had 1.5 s, so the link went unmeasured too.

A longer limit for everyone would delay noticing that the origin is down. Instead both limits stretch, up to eightfold, with the time that the last check-in took, and only
if the mirror was downloading. A probe that can't get through takes the rate of those downloads as the downlink: when eight servers are all slow to answer, the full link is one's own.

| 40 mirrors, two of them on 1 Mbit/s; one run each | Before | After |
|---|---|---|
| Longest silence of each, in two minutes; 30 s drops it from the list | 20 s, 33 s | 9 s, 12 s |
| Time until it had a figure | 87 s, 51 s | 15 s, 12 s |
| Its downlink at the end | 0.2, 1.3 Mbit/s | 0.7, 0.8 |

The figures are still rough: one read 0.1 Mbit/s for its first minute.

## The origin's bytes while a fleet joins

It had sent 13 to 48 copies of a small tree while 600 mirrors joined. With 100, and the origin's replies counted by route, one run of 14.0 copies had 100 MB of content and
133 MB of probes, and one of 9.8 had 69 and 117. (A probe's count includes what was still in the socket when it was dropped.) The first mirrors to finish found under eight
relays that had finished too, so each measured itself against the origin. Relays that are still copying now come before it, and the same runs took 4.6 and 4.1 copies.
What is left over four is content for leaves that arrive before any relay. It was not rerun with 600.
