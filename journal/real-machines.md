# Real machines

The figures and the set-up are in [Performance](../docs/performance.md#real-machines). This page is what happened on the way to them.
Of 300 mirror machines, 284 started.

## Rehearsal: 30 mirrors

A small tree on shaped links gave a p50 of 1.7 s and a p99 of 3.4 s over five publishes. The first attempt moved nothing: the shaper's burst
was smaller than the network's 60 kB packets, so it dropped them all.

## Power cuts

Three machines each ran an origin node and a mirror, under `slipway-lab record` from a fourth. Each lost power alone, one of them twice, and all
three lost it together four times; a cut dropped whatever had not been synced. Six of the eight restarts also erased the off-disk marks, and there was one
partition. Of 1,211 publishes 804 were acknowledged, and 75,399 reads were checked. The judge found no violation, and the longest gap in
publishing was 3.8 s.

## The full tree did not get seeded

**The import failed once.** Six minutes into a piped import of 20 GB, with the followers halfway through their copies, the lead moved, and the
publish ended with nothing published because a pipe can't be read twice. No node logged anything, so the cause is unknown; a link or disk too busy
for heartbeats is the guess. The second try, run on the leader's machine, was acknowledged in 242 s. Four minutes later the third node still
had only 13 of its 17 GB, which was not looked into.

**Then seeding crawled.** After 100 s the median mirror was getting 8 MB/s, on links that carry 150, and the origin was sending 1 GB/s.
Of 283 mirrors, 248 changed their first source within 8 s. The chain was:

1. Links were being measured in the middle of the copy, on one-core machines, and read anything from 2 to 1,600 Mbit/s.
2. Each new figure changed the plan.
3. A new parent was often behind its child, so the child's requests waited 3 s and came back empty.
4. The child then went to the origin, and got further ahead of its relays.

No run on one machine had shown this, since its small tree is copied in seconds. The guess that a change of parent costs only a connection was wrong.

The fix leaves a mirror with over 200 MB to go where it is, unmeasured, unless its parent fails. There was no time left to seed 20 GB
again, so everything after this used a tenth of the tree, with the links measured before it was published. The median mirror then got 32 MB/s, and
all had it in 77 s. Because those changed together, the fix's own share of the gain is not known.

**Step 4 remains.** The origin sent 63 GB in that run, probes included: 34 times the tree. It also sent 16 copies of the 1 GB change. A mirror that once gets ahead of
its relays stays ahead, and nothing at the origin turns it away. Two things to try: have the origin serve only its planned children while other relays are alive, and have a
relay say "still fetching" so that its child waits. [Long transfers](long-transfers.md) has what was done.

## Routine publishes

Links were shaped after seeding, so every figure that the plan held was wrong. The p99 of each of the first publishes was 5.0 to 6.4 s, and fell to about 4.3 s within
two minutes as mirrors noticed and measured again. They measured badly under load: 100 Mbit/s links read 24 Mbit/s at the tenth percentile and 65 at the median, and ten minutes later a tenth of them
still held their unshaped figures. The plan therefore aimed low and gave many gigabit relays six or seven children instead of four. That, with a reader
up to 150 ms away, is the likely reason for missing 4 s; the simulation with true figures gives 3.0 s at 600 mirrors.

The load generator ran its 32 GB machine out of memory about a minute into the run of 100 publishes, and that was noticed only afterwards. Each session holds
the 32 MB index, so a backlog is the likely cause; it is now bounded. Forty more publishes were run with the load in place.

## The large change

It was acknowledged after 32 s, of an allowance of 26 s over the floor, so the target was lost before any mirror began: mirrors start only
once a version is committed. The copy then took a median of 110 s against the floor's 84.
