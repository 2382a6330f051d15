# A fix while a stage spreads

## The question for real machines

On [release day](holders-on-real-machines.md#the-second-answer-with-600-again) a routine fix had a p99 of 6.4 s while the stage spread, and under 3 s otherwise. The simulator doesn't show that, and one machine
can't carry a full group of holders at the stage's pace. Where do the seconds go: in the origin's queue, the relays' uplinks, their CPU, or new connections? And what holds the stage to 8 MB/s?

The smallest cluster that has shown both is 103 machines, with all of `asia` and a quarter of the rest.

A model ran the machines, read [the traces](experiments/real-machines/add-trace.py) and made the changes.

## What the traces showed

We had guessed at the stage's bytes in the queues, and at the connections that its cancelled requests close. Both are small: the stage had left the relays' uplinks within 0.3 s, and a third of the requests dialled, for 40 ms each.
The causes were elsewhere, and none shows in the simulator, whose origin is in one place and whose links are exact.

| Cause | Evidence | Change |
|---|---|---|
| **Ratings flapped.** Followers can't tell a weak uplink from a small change, a small share or a lost packet. | In `asia`, 16 to 23 of 24 gigabit relays counted as strong, and only one held its place throughout. Mirrors with different plans refused each other, and a holder then asked up to ten peers in turn before the origin. | A small change says nothing unless it took a second, or they passed the relay over. If the relay's own measure disagrees, it takes two transfers. |
| **Weak relays were tried again and again.** Three 100 Mbit/s mirrors share a 300 Mbit/s downlink there, which looks like a cable line. | Up to 36 of 43 were feeders, and they were on many of the slowest mirrors' paths. | Once its own measure confirms a weak uplink, only a downlink twice as fast earns another trial. |
| **Regions were distances from the leader.** | After the kill, `asia`'s mirrors had holders in `eu` and `us`. Paths still crossed regions 50 s later. | A mirror reports its nearest node, and its distance from that. |
| **Holders spread their requests over all the nodes,** and one with a node 40 ms away got no push. | The last object reached `asia` 0.6 to 0.9 s after the commit, with nothing else going on. | They use the nearest nodes, and get a push from 15 ms away. |

A relay also slows its stage uploads at once while it passes a version on. The governor needed 1.5 s of queue, by when a version is over.

## What that gave

These are one run each, on two sets of 103 machines. The second also had [partners](uplinks.md), which are what the stage's pace is put down to. The changes weren't run one at a time, so the first
rows give each one's own measure. The early slowing of stages has none.

| | Before | After |
|---|---|---|
| Ratings: gigabit relays in use in `asia` while the stage spread, of 24 | 16 to 22 | 21 to 24 |
| Trials: weak relays among its feeders then | 0 to 20 | 0 to 2 |
| Nearest node: the last object reaches `asia`, with no stage, ms | 580 to 930 | 380 to 440 |
| Sites: the median mirror has a small fix while `us` leads, ms after the commit | 1,500 to 2,150 | 420 |
| A routine fix while the stage spreads, before the kill: p99, s | 4.8, 4.8, 3.9 | 2.7, 2.8 |
| A small one | 1.2, 1.8, 1.4 | 1.0, 1.6, 1.2 |
| All fixes: p50; p99 | 2.0; 6.1 | 1.6; 5.1 |
| The stage's share of a 100 Mbit/s link | 0.69 | 0.84 |
| The origin's copies | 4.5 | 3.7 |

## What the nearest node costs

A region now depends on one node, and both of the second run's slow spreads came from that.

- **The fix at the kill took 5.2 s.** `asia`'s node was pacing its pushes to 5 MB/s. Its idle push streams counted as a crowd, and the stage and a busy host had made a queue. Relaying is now governed only if it is a good part of what is sent.
- **That node offered 4 versions of 20 late,** by 0.2 to 0.9 s, probably for lost packets from the leader. Its holders turned to another node after about 0.7 s.

## Not tried

- Measuring every mirror against one fixed node needs no new field. But if that node is in `asia`, `eu` and `us` are 20 ms apart and become one region.
- Letting a stage's requests run on would save the dials, and put up to a second of its bytes ahead of the fix.

## With 600 mirrors

[The page of earlier figures](earlier-figures.md#release-day) has the figures, from one run with no trace. The fixes' p99 went from 6.1 to 4.5 s, and the stage from 191 to 107 s. What is left, largest first:

- **The fixes at and after the kill** took 4.9 s, of which the acknowledgement was 1.7 to 1.9. With the leader 90 ms from the publishers, 3 s may be out of reach.
- **The routine fix among the builders** took 4.7 s, and was acknowledged after 2.1. On 103 machines the leader's four cores were nearly full then.
- **A tail in `eu` that 103 machines didn't have.** While the stage spread, p99s were 3.4 to 4.4 s with p90s of 2.5 to 2.8. The slowest were mostly 100 Mbit/s mirrors there, and not the same ones each time. Weak relays on trial are our guess.
- **The release's p99 for all mirrors rose,** from 3.4 to 6.1 s. Mirrors now go at their own pace, so when nine in ten hold the stage, the last are further behind.

## The second question for real machines

The stages' own targets are for an origin whose nodes are side by side, and that has never run on real machines. Are they met? And what makes the tail in `eu`?
It appears only where a region has a third level, and the targets' p99 is set in `asia`. So the smallest cluster for both is the whole fleet, with the trace.

One run of 256 machines, with no faults and the usual clients, missed two of them: while the stage spread, small fixes had a p99 of 2.0 s and routine ones 3.8, against about 2.0 afterwards. The stage had 0.83 of a link beside the fixes,
and landed in 1.8 s where it was held. This time `eu` had no tail at all, and the stage cost it 0.05 s. **So a stage's bytes are not what delays a fix.** The causes were these:

| Cause | Evidence | Change |
|---|---|---|
| **A full link moved a mirror to another region.** Its distance was the least of three check-ins, and a stage fills its queue for minutes. | Up to 32 of `us`'s 96 mirrors on 100 Mbit/s were fed from `asia`. Relays that moved left their followers with far feeders, or with one. | The least distance is kept for half a day or more. |
| **A stage starts many trials at once,** since it is the first transfer to show a downlink's full rate. A new feeder is the idlest, so a mirror took several. | Up to 21 weak relays were feeders in `us`. One added 0.1 to 0.2 s to its followers' median, and two or more 0.5 to 0.7 s during the stage. | One trial for each mirror, if that leaves each trial six followers. |
| **The builders' handshakes held up a fix's.** | A small fix that was due as 400 builders started took 6.1 s to be acknowledged. | [Builders queue apart](stages.md). |

A strict limit of one failed a test: dozens of trials then had too few followers each to prove anything. [Running few trials at a time](experiments/trials/few-at-a-time.patch) failed others, since it was slow to find the strong relays.

Mirrors on 10 Mbit/s took 30 to 60 s for a fix during the stage, and 12 to 14 s before it. Ten of them shared a core and a downlink, so that may be the layout's doing.

## The third question

Do those changes remove the tail, and help with the origin in three regions? Is a slow mirror on a link of its own also held up? About 115 machines will do: all of `asia`, part of the rest, and twelve such mirrors.

118 machines ran each scenario once. Four of their hosts seemed short of CPU (commits of 0.2 s there), and made most of the tail.

- **Slow mirrors are not held up.** A routine fix took them about 9 to 11 s during the stage, and 9 to 10 before it. The stage had 0.3 to 0.4 of their links, where the fixes leave 0.55.
- **The lasting distance made a rare fault permanent.** Requests that shared a context shared a stopwatch, which gave a few samples that were too short. Three mirrors of 172 were put in `eu` for good.
- **With far nodes, a routine fix among the builders** was acknowledged in 1.6 s, where it had taken 2.1.
- **The fix at the builders' start still took 7.4 s,** with the leader nearly idle. Its command was reading a 32 MB index on a host that was starting 400 builders. That is the lab's limit, so builders now run under `nice`. Later figures for fixes among builders are therefore of an easier load.
- **Nobody stood in for a dead holder.** The rule knew only frozen ones. So the next in rank asked the origin as any starved relay would, was rationed, and tried peers in other regions.
  The last object reached `asia` after 1.6 s, and even a small fix took 0.85 s. A stand-in also waited for a push that was never meant for it.

Dead holders stayed in the plans for 18 s after the election. We left that: a shorter wait could drop live holders that are still looking for the leader.

## The fourth question

Do these changes meet the stages' targets, and release day's, with all 600?

One run of each, at `4ca28321`. With the nodes side by side, the p99 during the stage fell from 2.0 to 0.96 s for small fixes, and from 3.8 to 2.8 for routine ones. On release day the fixes' p99 was 3.02 s, and the release's 1.8.

**That release day doesn't count: 2,722 of 52,268 sessions failed.** All were on one of the six clients' hosts, whose median session took 11 s. The other host in `eu` had the same load, no failure, and a median of 0.21 s.
We suspect that host's CPU, but gave the machines back without its records, so that is unproven. Clients' hosts now have eight cores.

What was left of the tail was trials again, with three weak feeders in one plan. In `eu`, followers had found six weak relays to be proven, whose own measures were right. In `us` our guess is that dozens had turned promising at once, which lifted the limit.
So a relay's own measure now says whether it is on trial, and the limit never passes two.

## The fifth question

Does release day count with larger clients' hosts, and is that tail gone?

It counts: none of 52,304 sessions failed. No mirror had two weak feeders in any routine fix, where up to 39 had in the run before. [The page of earlier figures](earlier-figures.md#release-day) has both runs.

**Its figures were worse all the same,** with fixes at 3.6 s and the release at 21 s for all mirrors. These machines were busier. In most fixes the slowest mirrors had lost a fifth or more of their CPU to their hosts.
The builds weren't run in turn on one set, and this one also has [the rules for overload](overload.md), so a cost of the last changes isn't ruled out.

What is left, largest first:

- **A mirror that is short of CPU falls behind with the stage,** to half of its link, and then holds up its fixes after the landing. That is the 11 s of CPU for each GB.
- **While the leader is 90 ms from the publishers,** a fix is acknowledged after 1.2 to 1.8 s.
- **A routine fix among the builders** is acknowledged after 0.9 to 1.5 s. The leader's four cores are full, which also sets the builders' 17 to 19 s.
- **A plan that changes in the middle of a transfer** cancels the requests to the feeders that it drops, however good those are.
