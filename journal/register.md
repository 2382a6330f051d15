# What should the origin believe about a mirror?

## The problem

The tree's planner placed every mirror, from what mirrors said of themselves and of each other. Checks from outside showed what that cost.
Three keyed mirrors that claimed a huge uplink were first on 50 of 50 pinned lists, and gave all 50 clients altered bytes. Three that only complained
took five of nine healthy relays off the list. A URL where nothing listened was listed and shown as current, and a loopback URL had six mirrors
send about 100 requests to their own hosts.

In a mesh each mirror measures its own sources, so the origin need not place anyone. It still has to choose who may fetch from it, introduce
mirrors to each other, and sign a list for clients. [The manual](../docs/internals/register.md) has the rules. This page has the reasons.

## Seeds and sources

**Regions come from one number,** the round trip to the origin, which costs nothing to measure. Landmarks placed mirrors better, but needed probes. A wrong guess now
costs a mirror one slow source, which it drops. The centres are found by greedy k-medians. By arithmetic, not by a run: with regions at 10, 90 and 150 ms, k-means
would sooner merge the last two (a squared error of 458) than absorb 5% of full links at 300 ms (900), and k-medians would not (12 against 7.5).

**Three wrong guesses,** each caught by the simulated fleet in `internal/origin/fleet`:

| First try | What happened | Now |
|---|---|---|
| Claims capped at 40 MB/s; strong within a factor of 2.2 | In a fleet of 8, the best few read 25 to 40 MB/s, so 100 Mbit/s relays came and went as seeds, and part of the ring was fetched four times. | A cap of 32 and a factor of 1.8. A gigabit relay's worst reading is then more than 1.8 times a 100 Mbit/s relay's best. |
| An arc stayed with whoever was first given it | In a cold fleet of 250, arcs went to relays that had just been told to sleep for 10 s. For over 5 s part of the ring had one seed. | An arc is only a relay's once it has heard. All three copies are covered 1.2 s after the first check-in. |
| The best few set the bar as soon as they were measured | The first 7 of 117 to report a rate became the region's only strong relays. | All are alike until half are measured. |

Overlap is the price of leaving no hole: in that cold start, parts of the ring have up to 7 seeds for about 2 s.

**Cost.** Ten simulated seconds of 2,000 relays, all usable, took 0.52 s of one core when each list sorted its region, and 0.26 s keeping only the best few
(`go test ./internal/origin/fleet -bench .`, on a shared AMD EPYC machine). That is under 3% of a core, and includes building the signed list each second.

## Checks from outside

| Option | Why not, or why |
|---|---|
| Let mirrors complain, with a higher threshold | Any threshold is either reached by a few liars or never by a small fleet. |
| Have the origin download enough to measure an uplink | Megabytes a mirror, through the one link that the design exists to spare. It measures the path from the origin, too, and not the uplink. |
| Fetch an object by its hash | Verifying clients don't need protecting. Stock tools read `/v/N/PATH`, and a liar can answer the two differently. |
| **The signed head, and 4 KiB of a random file at its public URL** | Two GETs, under 6 KiB of bodies, every two minutes. No request has a body, so no proxy's size limit matters. |

With it, the three liars are on 0 of 50 lists after 6 requests in all, no healthy relay is delisted, and no request goes to a loopback address.

A check adds a way to fail: the origin's resolver goes down, or a crowd makes every mirror slow, and the list empties onto the origin. So failures withdraw only a quarter of the
fleet. The cost is that after a wide outage some dead URLs stay listed, and clients must fail over from them.

The address rule is applied where the connection is made, to the addresses that were resolved, so a redirect or a second DNS answer can't get round it. That rules out a
proxy. Many systems resolve their own host name to 127.0.1.1, so an origin counts as being on loopback only if its address says so literally.

## Weights

"No more than it has been seen to serve" can't be the whole rule. An idle fleet, a mirror that doesn't relay, and a mirror of 0.3.0 have served no other mirror anything.
A fixed floor fails the other way: after small changes honest mirrors report small rates, and a liar at the floor outweighs them. So the floor is the median claim, which a few
liars can't move. Above it, a mirror needs witnesses. Bytes divided by the 10 s between reports would understate a 1 s transfer tenfold, so each witness's own arrival rate is divided among its sources
instead. The cost is that a gigabit mirror which doesn't relay weighs no more than the median.

## Freshness

0.3.0 called a mirror behind when half of the register had had a version for 15 s. Silent mirrors counted towards that half, and a new leader had no record of it. The rule now uses only the
origin's own clock and head. During a publish that takes minutes, no mirror is fresh until it finishes, which is true and sends clients to the first that do. Seeds use a relative rule
instead, since a region needs seeds even when all of it is behind.

A restored disk can't know that it is old. A mirror could withhold `/latest` after every start until it is current, but a slow one would then serve nothing for days after a reboot. Putting each report in the
Raft log would cost 600 entries a publish. A mark in memory covers a restore without a reboot, even with the origin down. The table that each origin node saves covers a reboot, even
across an election. Only both at once remain.
