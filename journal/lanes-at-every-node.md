# Should holders wait for their own region's node?

**The problem.** With the origin in three regions, 0.8.0's routine p99 was 2.6 s, against 1.84 with the nodes side by side. [The traces](where-the-time-goes.md) put most of that in one wait: a holder took pushes only from its nearest node,
and `asia`'s had the tree 0.45 s after the leader. If the nearest node froze, its holders left it after two missed pings, and then opened lanes to another.

A model made the change. The lab's figures are from five cores of a busy machine, and the real ones from 200 mirrors on [the third's layout](experiments/full-size).

## The options

The gains are worked out from one traced publish, in which the leader had coded at 0.46 s, `us` at 0.72 and `asia` at 1.07. Only the last row was built.

| Option | Gain in `us`; `asia`, s | Why not |
|---|---|---|
| Lanes at the leader too, which the mirror knows by its check-ins | 0.23; 0.56 | It learns of a new leader seconds late, which is when it matters most. |
| Every node sends the holder's share | The same | Three copies for each region |
| Idle lanes at every node, and the holder asks whichever first has the bundle | 0.14; 0.41 | It needs no new field, but costs a far round trip. |
| **Lanes at every node, and the leader knows to send unasked** | 0.23; 0.56 | |

A subscription now has `leader-slots`. Followers send only the bundle's note, and then take over the back of the leader's queue, as any feeder does. If no leader sends, as with nodes of 0.8.0, the holder asks the nearest node that has the bundle, within 50 ms.
Which nodes are remote is judged against the nearest of all, dead or alive. A first version went by those that answered, so it would have reopened its lanes at the new leader just after a failover. An origin side by side is used as before.

## Results

| p99 of a publish, s | Before | After |
|---|---|---|
| The lab, 10 mirrors, one run each: quiet publishes | 2.09, 2.17, 2.30 | 1.90 to 2.14, in five |
| The leader frozen in mid-upload | 4.52, 3.87 | 3.96, 3.47 |
| The publishes after that, with the leader in `us` | 2.77 to 4.41 | 2.33 to 2.48 |
| Real machines, quiet: all 12 publishes | 2.59, with 600 mirrors on other machines | 2.04 |
| The same with the lower paces below, and others' work on mirrors | | **1.76**; `eu` 1.64, `us` 1.74, `asia` 1.79 |

## What it costs

**The leader's link is now the bound.** It sends a routine change to three regions and two followers, about 60 MB, and the real host carried 55 to 65 MB/s.
The first version offered 40 MB/s to its own region and 20 to each other, beside the followers' lanes. The host then sent 5 to 15 times as many packets again as the path lost.

| Real machines, that version | s |
|---|---|
| From the request until `us` has the tree | 0.03 to 0.26, but 0.6 and 1.2 in the last two publishes |
| Until `asia` has it | 0.5 to 3.0; 0.8.0 had about 0.45 |
| Acknowledged | 0.85 to 1.05, and then 1.2, 1.4 and 1.9 |

It got worse as the run went on. Lanes that had lost packets were slow, which the sender took for a crowded link, so it kept 60 to 150 of its 288 busy long after the push had ended.
So the paces are now 24 and 16 MB/s, and the number of busy lanes doubles after each pause.
In the second run, on another set of machines, `us` had the tree after 0.04 to 0.22 s and `asia` after 0.34 to 0.63, and every quiet publish was acknowledged in 0.79 to 0.87. The origin sent 5.6 copies, clients included.

- Each node has lanes from the holders of every region: about 400 more sockets.
- Gigabit mirrors beside the leader get a change at 24 MB/s, not 40. Those on 100 Mbit/s set the p99.
- A leader on a slow link shares it among more receivers, so its commits take longer. That wasn't timed.
