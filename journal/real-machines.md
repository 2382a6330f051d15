# Real machines

This page has 0.4.0's figures, and what happened in the two campaigns before them. [Holders](holders-on-real-machines.md) have a page of their own.

## The mesh on 248 machines

The [Internet fleet](../docs/internals/lab.md#the-internet-fleet) of 248 mirrors ran `6ae42e3`, each with the whole stand-in on the disk of its own VM: two cores for a gigabit mirror, and one for the rest.
Hosts ran CUBIC with 1,500-byte packets, and each origin node's public port was capped at 500 Mbit/s. Retention was two minutes, so clean-up ran throughout. Clients opened 80,000 sessions
an hour. Lag runs from when a publish is due until a mirror on 100 Mbit/s or more serves it. The floor for a routine change is 1.35 s. Each row is one run.

    slipway-lab tree | slipway publish --tar -
    slipway-lab load --repo repo.toml --mirrors mirrors.txt --region eu --for 625s
    slipway-lab lag --repo repo.toml --key admin.key --mirrors mirrors.txt --binary ./slipway --warm-up 2 --count 100

| A routine change of 10 MB | Publishes | p50, s | p99, s | p99 in `eu`, `us`, `asia` | Copies from the origin | Copies received |
|---|---|---|---|---|---|---|
| **Slipway 0.4.0** | 100 | 1.67 | **2.48** | 1.97, 2.75, 2.59 | 3.6 | 1.09; gigabit relays 1.24 |
| A BitTorrent swarm, with no clients | 9 | 3.26 | 4.25 | 4.01, 4.25, 4.27 | 9.3 | 1.89 |
| Release 0.3.0, with no clients and a small tree | 5 | 2.59 | 37.4 | 3.3, 4.8, unfinished | 4.8 | |

That is 0.58 of the swarm's p99, so **both targets are missed**: 2.0 s, and a half. Of 13,939 sessions none failed, mixed versions or went back. Copies received include headers and requests.
The machines' network is tunnelled, which takes much of a core, so mirrors are short of CPU while a change spreads. [The journal](mesh.md) has the roofline.

Rows marked ‡ ran after faults, which left as few as 35 of the 50 gigabit relays as the mesh's seeds. The median was then about 2.1 s, probably for that reason.

| Work (publishes) | p50, s | p99, s | Target | Result |
|---|---|---|---|---|
| The first two publishes after every link changed, with no clients | 2.9, 2.2 | 4.8, 4.5 | 1.5 times the routine figure | **Missed** |
| No loss ‡ (6) | 2.07 | 2.54 | 1.8 s | **Missed** |
| Four times the loss ‡ (6) | 2.09 | 2.58 | | |
| BBR on every host, with loss, on a small tree (6) | 1.86 | 2.64 | no worse than CUBIC | **Missed** |
| After a gap of over two minutes ‡ (1) | 2.23 | 2.47 | within 15% | Met |
| Busy hosts ‡ (9) | 2.12 | 2.74 | 3 s | Met |
| Three gigabit relays trickle ‡ (7) | 2.17 | 2.54 | 1.5 times | Met |
| The leader and a tenth of the fast mirrors are killed: survivors ‡ (1) | 2.22 | 2.49 | 10 s | Met |
| They freeze ‡ (1) | 2.59 | 3.50 | 4 s | Met |
| `asia` is cut off for 20 s: `eu`; `us`; `asia` ‡ (7) | 1.6; 2.2; 5.0 | 2.2; 2.8; 23.4 | | |
| A small change ‡ (6) | 0.63 | 0.99 | 0.7 s | **Missed** |
| The same with `Packages.gz` ‡ (4) | 1.23 | 2.50; 1.75 without the first | 1.2 s | **Missed** |
| That, at 1 Mbit/s | 11.9 | 12 of 48 unfinished | 8 s | **Missed** |
| The large change and the small one behind it ‡; acknowledged in 12 s | 143 | 150 | 110 s | **Missed** |
| A lone routine publish at 10 Mbit/s ‡ | 10.8 | 11.9 | 14.6 s | Met |
| The same at 1 Mbit/s | | 91 to 98 for five; seven unfinished at 105 | 101 s | **Missed** |

The origin sent over five copies in the first five publishes after the links changed (6.0), after the gap (5.1, with check-ins), in the freeze (6.2), round the cut (11.7), and for the large change (6.9).
A second publish overlapped the kill. The cut began while a fifth of the fast mirrors were returning from an earlier fault. In it, 23 of `asia`'s sessions failed, having been assigned
mirrors that they could not reach. No other session of about 18,000 failed while the servers ran, and none mixed versions or went back.

**Seeding all 248 from cold took 1,440 s,** unshaped, against 657 s for 0.3.0 in another run. All moved at one pace, about 15 MB/s, with one-core mirrors 60 to 100% busy. The origin was restarted twice meanwhile with
fixes to its choice of seeds; after them it sent about 4.5 copies. A lone copy was not timed. The import took 217 s.

| In the 100 publishes: median (most) | CPU a publish, s | Memory, MiB | Open files |
|---|---|---|---|
| Origin nodes | 0.86 (1.23) | 239 (271) | 1,417 (1,699) |
| Gigabit relays | 0.67 (1.18) | 132 (175) | 879 (943) |
| 100 Mbit/s relays | 0.25 (0.37) | 73 (91) | 316 (466) |

On a small tree, all three origin nodes and all 62 gigabit mirrors lost power together, amid publishes and clients, and were restarted about 3 s later. All 45 acknowledged publishes read back right,
one of them having waited 5 s. None of 1,110 sessions failed, mixed versions or went back.

## The second campaign: the whole tree on 186 machines

We asked for 250 mirrors, which was what we could pay for, and 186 started. [Long transfers](long-transfers.md), [link rates](link-rates.md) and the
[origin's intake](origin-intake.md) had been rebuilt from the first campaign's findings, and tried only on one machine.

| | First campaign, 2 GB, 284 mirrors | Second, 20 GB, 183 |
|---|---|---|
| Routine lag, p99 | 4.7 s | 2.0 s |
| 1 GB: acknowledged, p99, origin's copies | 32 s, 192 s, 16 | 5.6 s, 96 s, 4.7 |
| Seeding: origin's copies | 34 | 4.0 |
| Import of 20 GB | 242 s | 107 s |

### Rehearsal: 20 mirrors

Two machines copied the tree alone in 126 and 305 s. Twenty through relays took 562 s, with three restarts for these trials:

| MB/s into each mirror, over 10 to 30 s | Top relays | Lowest |
|---|---|---|
| As built, in the first minute and a half | 17 | 17 |
| Without drawing on backups | 33 to 48 | 20 |
| As built, later in the copy | 30 to 42 | 31 |
| A relay with a queue for its core refuses to act as a backup | 23 to 46 | 24 |

We guessed that backups were starving the top relays, one of which took 19 MB/s and sent 138. The guess was mostly wrong: without them the top was a little faster and
the bottom far slower, and refusing under load changed nothing. A top relay's core was simply full: about 40% ours, half of that in system calls, and the rest the
tunnel, interrupts and stolen time. Nothing was changed.

### What showed only at size: a stem

At 183 mirrors the copy ran at 15 MB/s everywhere, and the tree was 18 deep. Mirrors that don't relay had checked in first and taken three of the origin's four places, and
most places below. Nothing moves a mirror in mid-copy, so the fleet hung from a stem one or two relays wide, at the pace of its slowest. The planner's test had a random
order of arrival, and no limit on depth.

| Fix | Result |
|---|---|
| Leaves give way to any newer relay | 153 moves in the test of a staggered start, against its limit of 50 |
| **Only in the top three levels** | Within that limit; 7 deep and 37 MB/s on the same machines, started again from cold |

In 300 random simulated fleets with deaths and wipes it made no cycle, but moves rose from 6,225 to 8,776, and those under a relay far behind from 824 to 1,536.
Seeding still misses its target. Every branch has a slow machine in it, and the plan knows nothing of their speed until they have finished.

### Our mistakes

- **The load generator ran out of memory again**, a minute after the links were shaped, with over 300 sessions under way, and again we saw it only afterwards. Its bound
  of 400 sessions is too high for 32 GB. [Why they queued](load-backlog.md) was found later, but their outcomes died with it. The two later runs that we have records of had no failure.
- **The origin wasn't capped** at first: the machines' kernel has no `prio` queue, and the failure went to a file that nobody read. `htb` worked. The first campaign used
  the same recipe, so its cap is in doubt too.
- So the lag, the faults and the large change ran again, capped and with clients. **We then gave the machines back before checking that the clients' records had been copied.**
  They hadn't. The generator was seen at 0.6 GB early in that run, and no more is known of it.

### Seen and left

Mirrors on 1 Mbit/s kept completing versions, with a median lag of 199 s, but often could not check in within 5 s on their full links, where one packet takes half a second.
Their link figures stayed stale for that reason, and some on 10 Mbit/s read under 1. They feed nobody, so the plan didn't suffer.

## The first campaign: a tenth of the tree on 284 machines

### Rehearsal: 30 mirrors

A small tree on shaped links gave a p50 of 1.7 s and a p99 of 3.4 s over five publishes. The first attempt moved nothing: the shaper's burst
was smaller than the network's 60 kB packets, so it dropped them all.

### Power cuts

Three machines each ran an origin node and a mirror, under `slipway-lab record` from a fourth. Each lost power alone, one of them twice, and all
three lost it together four times; a cut dropped whatever had not been synced. Six of the eight restarts also erased the off-disk marks, and there was one
partition. Of 1,211 publishes 804 were acknowledged, and 75,399 reads were checked. The judge found no violation, and the longest gap in
publishing was 3.8 s.

### The full tree did not get seeded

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

### Routine publishes

Links were shaped after seeding, so every figure that the plan held was wrong. The p99 of each of the first publishes was 5.0 to 6.4 s, and fell to about 4.3 s within
two minutes as mirrors noticed and measured again. They measured badly under load: 100 Mbit/s links read 24 Mbit/s at the tenth percentile and 65 at the median, and ten minutes later a tenth of them
still held their unshaped figures. The plan therefore aimed low and gave many gigabit relays six or seven children instead of four. That, with a reader
up to 150 ms away, is the likely reason for missing 4 s; the simulation with true figures gives 3.0 s at 600 mirrors.

The load generator ran its 32 GB machine out of memory about a minute into the run of 100 publishes, and that was noticed only afterwards. Each session holds
the 32 MB index, so a backlog is the likely cause; it is now bounded. Forty more publishes were run with the load in place.

### The large change

It was acknowledged after 32 s, of an allowance of 26 s over the floor, so the target was lost before any mirror began: mirrors start only
once a version is committed. The copy then took a median of 110 s against the floor's 84.
