# Pushing each change as shreds with parity

## The problem

Mirrors asked for whole objects and mended trouble by timeouts. A routine change of 10 MB took 1.5 to 1.7 s at the 99th percentile, where the floor is 1.0: 0.84 s of bytes at 100 Mbit/s, and the path.
About 0.2 s went on asking and waiting for the first whole object, and 0.1 to 0.3 s on the connection that lost a packet last. A frozen holder made it 2.9 s.
A prototype that pushed small pieces with parity stayed at 1.1 s, but it was told its feeders and link, and had no store, patches, TLS or liars.

## What was built

[The fleet](../docs/internals/fleet.md#the-push) has the rules, and [the format](../docs/reference/formats/shreds.md) the bytes.

| Package | Job |
|---|---|
| `format/shred` | Layout, parity and proofs. It takes any bytes. |
| `transfer/push/bundle` | What the origin puts in a version's bundle, and when it gives out the key |
| `transfer/push/feed` | Bundles in memory, and the queue for each follower |
| `transfer/push/demand` | Which feeder owes which shred, with no socket or clock |
| `transfer/push/receive` | Lanes, verifying, and storing the objects |

| Choice | Why | Instead of |
|---|---|---|
| The push comes before the sync's walk, which then finds the blobs in the store | Nothing about what a mirror serves depends on it. Whatever it fails to bring is asked for as before. | Teaching the scheduler about shreds |
| Objects are stored as the bundle's start fills in | Hashing and writing hide behind the transfer, and mirrors that ask this one needn't wait for its end | Storing after decoding, as the prototype did |
| Each node makes the same bundle and signs it itself | No log entry and no cluster version. If nodes differ, a holder keeps the first note, and asks for what it then lacks. | The leader alone, whose loss would stop it |
| The note names the takedowns that it obeys | A shred doesn't say which objects it holds, so any later order voids the whole bundle | Mapping shreds to objects |
| The origin makes up for a relay only after 0.2 s, and with up to twice a holder's share | Relays are always a hop behind it. Unbounded, 48 starved holders could take a copy each. | The prototype's one rule for all |
| Pushed bytes and times go into the pool's records | The origin rates relays by what followers report, and would otherwise learn nothing from routine changes | |
| Manifest nodes and patches keep their own ways, beside the push | Nodes come with the announcement, before the bundle is coded. A patch may not be made yet, and nodes that waited for it differently would differ. | Putting them in the bundle. That is untried: a small change with a patched index has a p99 of 0.39 s on real machines without it. |

## Measurements

`tools/bench/coded-push`, on a quiet machine of 32 cores: the Internet fleet with 24 mirrors on ten cores, Reno, 4,000 sessions an hour. The two programs ran alternately, with the same seed in each pair.
A run has 120 to 204 pairs of publish and fast mirror, so its p99 is its second or third worst. "Frozen" stops a tenth of the relays in the first 0.5 s of each publish, for 2.5 s.

| s from due, for seeds 101, 102, 103 | Asking | Pushed |
|---|---|---|
| Quiet: p50 | 1.13, 1.12, 1.11 | 1.11, 1.11, 1.09 |
| p99 | 1.96, 2.32, 2.28 | **1.47, 1.50, 1.47** |
| Frozen: p50 | 1.17, 1.17, 1.29 | 1.08, 1.14, 1.11 |
| p99 | 3.60, 3.86, 4.03 | **1.98, 1.85, 1.63** |
| Small: p50 | 0.25, 0.25, 0.21 | 0.12, 0.13, 0.12 |
| p99 | 0.68, 0.69, 0.73 | **0.40, 0.24, 0.23** |
| The origin's copies: quiet; frozen | 3.3 to 3.9; 3.7 to 4.3 | 4.8 to 5.2; 5.4 to 6.2 |
| Copies that a fast mirror receives: quiet; small | 1.05 to 1.07; 1.11 to 1.16 | 1.38 to 1.41; 1.70 to 1.79 |
| CPU a routine publish, s: gigabit relay; leaf | 0.25 to 0.28; 0.11 to 0.13 | 0.35 to 0.37; 0.18 to 0.19 |

These changes turned the second build's tail around. They were timed together.

| Fault | Change |
|---|---|
| A lone feeder froze or was weak, and parity had nothing to work with | Lanes at the standby relays, which take work after 0.15 s of an idle link |
| A feeder took over the very shreds that the slowest was about to send | Each feeder's debts are a queue, and are taken from its back, only if that saves 40 ms |
| A small bundle had one or two shreds of parity | It has half as many as its data, and two more, up to 16 |
| Every holder fetched all of a frozen one's share from the origin | All mirrors deal it out alike, so it is fetched once |
| A feeder of 0.7.0 kept its slots, and cost two stalls | Its slots go to the others |
| A lane that opened during a sync brought the version a second time | Such a bundle is declined |

A test of resting after stalls failed now and then. We blamed a timer, wrongly: its feeder trickled at 1.1 MB/s, just over the 1 MB/s at which a push was given up.
No push is worth its parity at that rate, so the least is now 1.5 MB/s.

## The second build, which did not land

| s from due, for seeds 101, 102, 103 | Before | With the push |
|---|---|---|
| Quiet: p50 | 1.15, 1.11, 1.10 | 1.08, 1.07, 1.06 |
| p90 | 1.47, 2.41, 1.83 | 1.19, 1.89, 1.64 |
| p99 | 1.97, 3.59, 2.45 | 1.29, 3.00, **3.72** |
| Frozen: p50 | 1.18, 1.13, 1.20 | 1.09, 1.08, 1.07 |
| p90 | 2.49, 2.81, 2.31 | 1.32, 1.35, 1.33 |
| p99 | 3.17, 3.53, 3.36 | **3.44, 4.97, 3.38** |
| Small: p50 | 0.26, 0.21, 0.22 | 0.21, 0.14, 0.13 |
| p90 | 0.53, 0.40, 0.45 | 0.50, 0.19, 0.38 |
| p99 | 0.81, 0.67, 0.55 | **0.99, 0.71, 1.23** |

The host was busy during the first "before" run.

| Cost | Before | With the push |
|---|---|---|
| The origin's copies: quiet; small | 3.2 to 3.9; 4.1 to 4.3 | 4.0 to 4.6; 5.0 to 5.9 |
| Copies that a fast mirror receives: quiet; small | 1.04 to 1.07; 1.11 to 1.17 | 1.26 to 1.27; 1.25 to 1.47 |
| CPU a routine publish, s: gigabit relay; leaf | 0.21 to 0.29; 0.11 to 0.14 | 0.29 to 0.33; 0.17 to 0.18 |
| A gigabit relay's peak memory, MiB | 104 to 115 | 150 to 158 |

The p50 and p90 were better in every run, and the p99 was worse in seven of nine. We guessed at two causes, and both were right:

- With 24 mirrors a region often has one holder, and its followers one feeder, so parity has nothing to work with. When that freezes or is weak, the push waits 0.6 s, and the sync then takes as long to find out as it always did.
- Small changes lost their tail gain between the two builds. Either the 40 ms wait or the seeds did it: the first build also had its duplicates to cover a lost packet, where a small bundle has only a shred or two of parity.

Behind nginx with TLS, and with half of the mirrors on 0.7.0, every fast mirror got every version, in one run each on a busy machine. Those times mean nothing.
With 30% of the lab's packets late for want of CPU, every mirror gave up a push, and about half of the fast ones then took no more. Loss, busy hosts, liars in the lab, and 600 mirrors are unmeasured.

Coding 10 MB on one core, the best of seven, with the most shreds missing:

| ms | GFNI | AVX2 only | No vector instructions |
|---|---|---|---|
| The origin encodes and hashes | 22 | 28 | 301 |
| A leaf decodes | 20 | 24 | 236 |
| A relay makes all the missing shreds | 26 | 31 | 284 |

So GFNI isn't needed. A processor for which the library has no vector code would lose the gain when many shreds are missing.

## What went wrong

The first build had these p99s, in s, with a new seed for every run, so its columns don't pair up.

| | Before | First build |
|---|---|---|
| Quiet | 2.12, 2.50, 2.82 | 1.53, **4.17**, 1.24 |
| Frozen | 2.96, 4.18, 4.48 | 2.39, 2.73, 1.33 |
| Small | 0.65, 0.80, 0.73 | 0.53, 0.22, 0.38 |

- **It clung to a weak holder.** In a traced run on a busy machine, a relay with a 50 Mbit/s uplink was its region's only holder, and its followers took 4 to 5 s for each change. The push gave up only under 1 MB/s,
  so they never asked a standby. It now gives up under a third of the link. The 4.17 s above wasn't traced, and may have had another cause.
- **It could overrate its link.** The rate was the best of any 150 ms, which after a pause includes all that waited in the sockets. That may be why the weak relay stayed a holder. It is now measured from the bundle's start.
- **Small changes came 1.6 to 1.8 times.** With few shreds every feeder is "running out of work" at once, and took over shreds that were on their way. It now waits 40 ms before it takes those.
- **Mirrors kept taking pushes that never paid.** A 10 Mbit/s mirror whose link had been fast while it was seeded, and a holder whose fellow ran 0.7.0, gave up on one after another, and received up to two copies.
  After two in a row a mirror now closes its lanes for a while. The lanes that it gives end too, or its followers would report it as failed.
- **A feeder could send without end.** A request bounds its reply, and a lane didn't. Each signed note now earns its feeder three times the bundle's size.

The prototype clamped each receive window to the link's rate. Without that, a 100 Mbit/s mirror took 0.87 to 0.97 s from its first shred to its last, so it was left out.

## On real machines

**The question.** With 24 mirrors a relay feeds three others and the lab shares their cores. At full size a region's gigabit relays each send 3.5 copies through uplinks of about 45 MB/s, and the push
sends a third more bytes and takes half as much CPU again. Does it still beat asking there, quiet and with a tenth of the relays frozen? And does spreading during the commit pay when a commit takes 0.3 s?
One machine can't say: it runs out of cores at about 48 mirrors, and its commits take 0.07 s. The tail is in `asia`, so the smallest fleet that answers keeps all of that region and a quarter of the others.

**The answer: the push wins.** 238 mirrors ran on 104 machines with 251 cores, by [these scripts](experiments/coded-push), with CUBIC and 32,000 sessions an hour. The programs took turns on the same data.
A turn has 12 publishes and about 2,000 pairs. "Frozen" stops another tenth of the relays for 4 s in every 8, and counts the others. No session failed in the turns with the last two builds.

| s from due, each turn | Asking | Pushed, the last two builds |
|---|---|---|
| Quiet: p50 | 1.48, 1.48, 1.50 | 1.25, 1.26, 1.24 |
| p99 | 1.94, 2.01, 2.02 | **1.61, 1.63, 1.49** |
| Frozen: p50 | 1.62, 1.54, 1.68 | 1.32, 1.33, 1.37, 1.33 |
| p99 | 2.97, 3.78, 3.75 | **1.75, 1.77, 2.01, 1.88** |
| The worst pair | 3.9, 4.0, 4.0 | 2.7, 3.9, **5.4**, 3.2 |
| Small: p50; p99 | 0.49; 1.08 | 0.25; **0.39** |
| The origin's copies, quiet | 3.6 | 4.5 to 4.9 |
| Copies into a 100 Mbit/s mirror, with headers | 1.07 | 1.26 to 1.28 |
| CPU a publish, s: gigabit relay; leaf | 0.33 to 0.36; 0.17 to 0.18 | 0.43 to 0.46; 0.21 to 0.22 |
| Memory, MiB: gigabit relay; leaf | 121 to 125; 71 | 167 to 175; 129 to 136 |

The targets were 1.5 s, 1.15 times that when frozen, and 0.6 s for a small change. The last is met, and the others are missed by up to 0.13 s and 0.3 s. A frozen leader wasn't timed: the script failed to find it.

Each build had one turn of each kind, so small differences mean nothing.

| Build, in order | Quiet p50; p99 | Frozen p99 | The origin's copies |
|---|---|---|---|
| Pushed after the commit | 1.41; 1.75 | | 7.7 |
| Pushed during it | 1.29; 1.89, of which one slow host made the tail | 1.67 | 7.1 |
| Shreds are taken over only if parity won't bring enough sooner, and unmeasured links are pushed to | 1.28; 1.60 | 2.03 | 6.6 |
| An origin node leaves another's last few shreds alone | 1.28; 1.61 | 1.82 | 6.5 |
| A holder is judged by its fellows, and not by the origin | 1.27; **2.38** | **2.90** | 4.7 |
| The origin sends a stuck holder all that it lacks, and slots stay put | 1.25; 1.61 | 1.75, 1.77 | 4.9 |

- **The origin's copies were blamed wrongly twice.** They came from holders that took their fellows for laggards, since the origin is always a hop ahead.
- **That waste hid a fault.** Without it, all of `eu` stopped a few shreds short in one publish. Its holders seemed to differ about who they were, and since slots were dealt in turn, one change moved nearly all of them.
  Each then expected a shred from another, and they passed the debts round without end, so that the estimate of the time left never called the origin in.
- **What is left of the frozen tail** is mirrors with two or three silent feeders out of four. The live one is still receiving its own slots, so it never runs out of work, and the push is given up at 0.6 s.
  [Dealing out the silent ones' shreds](experiments/coded-push/disinherit-feeders.patch) cures that in a unit test, but the simulator's p99 went from 1.45 s to 1.53 with frozen relays, and from 1.61 to 1.77 with tricklers. It was left out.

### The roofline

| A 100 Mbit/s mirror in `asia`, s | Floor | Median |
|---|---|---|
| From due until the origin has the tree, and has coded it | 0.1, for the upload | About 0.22 |
| The path, through a holder and a feeder | 0.115 | The same |
| The bytes: 726 shreds with their headers | 0.85 | 0.97: it takes 765, as the six groups fill unevenly |
| Decoding, checking the last objects, and the commit | 0.03 | 0.06 |

So the median is within 0.25 s of the floor, and half of that comes before the push. The region's relays send 4.8 copies each, which also takes about 0.85 s, so faster links alone would gain little.

A leaf needs about 45 ms of CPU: 15 to hash twice, 10 to decode, 9 for its sockets, 6 to write and 3 to decrypt. By `perf`, hashing is 15% of all that the servers do, waking and scheduling 20%, reading lanes 13%, writing them 13%, allocation 8% and decoding 6%.
No part is large enough to have been worth cutting yet, and **the push costs a quarter more CPU than asking.**

## Spreading during the commit

It gained 0.12 s at the median on real machines, where a commit takes 0.25 s. Nodes in three regions should gain more, and weren't timed.

| Choice | Why | Instead of |
|---|---|---|
| The key follows from the online key, the version's number and the bytes | Every node comes to the same one, with no log entry and no cluster version. Other bytes never share it. | A random key that is committed with the entry |
| A node gives out the key only if the committed version calls for exactly the same blobs | Those are public by then, so no bookkeeping about refusals, groups or rebases can leak anything | Tying the key to a request |
| The key goes down the lanes, in a signed note | It comes from every feeder, where an announcement has one connection, and a relay of 0.7.0 would drop a new field | The announcement |
| One guess for each version, and none for 10 s after a wrong one | Overlapping publishes would each push bytes in vain | |

## A fleet that is short of CPU

With 90 mirrors on one core the origin sent 12.5 copies, where eight are allowed. Every holder took its fellows for laggards, made up for them from the origin, gave up, and asked for its share again.
Now a mirror whose own timer runs late neither turns to the origin nor gives up, unless nothing has come for 6 s. That made it 5.8 copies.

## What it could replace

**The push of plain parts to distant holders is gone,** about 1,200 lines with its tests. It served only holders that take no shreds, which now ask.

| With no mirror taking shreds: p50; p99, s | With it | Without |
|---|---|---|
| Simulated, 70 fast mirrors, four seeds: 10 MB | 1.23; 1.79 | 1.31; 1.99 |
| 1 MB | 0.33; 0.71 | 0.41; 0.89 |
| 10 MB with 15% of the relays frozen | 1.24; 3.55 | 1.37; 3.57 |
| 12 real mirrors of 0.7.0 on the Internet fleet, one pair of runs on a busy machine | 1.19; 1.95 | 1.27; 2.09 |

A first try had failed a test: beside a frozen origin node, a holder that asks took over 2 s. We blamed requests that tried the node between its backoffs, and keeping off it changed nothing.
The cause was the ration. It let a node send three copies of a share, but refused the third after its first part, and the holder then had only the frozen node left. Plain parts had never been counted, which hid that.

The scheduler's rules for hedges, laggards and the end of a transfer were each switched off in turn, in the simulator: 60 mirrors, four seeds, and a fifth of the gigabit relays at fault.

| p99, s | All rules | No endgame | No hedges | No laggards | No standby |
|---|---|---|---|---|---|
| Pushed: quiet; frozen | 1.13; 1.16 | 1.04; 1.31 | 1.02; 1.08 | 1.05; 1.34 | 1.10; 1.12 |
| Asked for: quiet; frozen | 1.85; 1.87 | **2.41**; 2.10 | 1.78; **2.45** | 2.03; 2.37 | 1.88; 1.89 |
| Asked for, with tricklers: 10 MB; 100 MB | 3.8; 11.9 | 3.6; 11.3 | 3.7; 11.0 | **6.0; 19.7** | 3.3; 10.3 |

A pushed change needs none of them. But mirrors with no key, a limit or a stalled push still ask, as all do beyond 16 MiB, and the first three each save those half a second or more. So they stay.
The standby is for a lone weak holder, which these fleets lacked.

They were [switched off](experiments/coded-push/rules-off.patch) again without the plain push. With 15% of the relays at fault only the laggards' rule stood out from the noise, but each has a case that it alone mends. So none was deleted.

| Rule | The case | With | Without |
|---|---|---|---|
| Laggards | Asked for, with tricklers: p50; p99, s | 1.53; 4.86 | 2.37; 6.20 |
| The endgame | Asked for, with one burst of packets in 500 held up: p99, eight seeds | 2.02 | 2.49 |
| | The same with none held up, where it earns nothing | 1.90 | 1.78 |
| Hedges | Seven relays in ten trickle | The test passes | It fails, pushed or not |
| The standby | [Three of four feeders trickle](bugs/push-in-trouble-costs-copies.md), and it is called at once, or late | 1.79 | 4.16 |
