# When should a starved leader give way?

**The problem.** On real machines a leader's host lost about 60% of its time to other guests, for seven minutes. A routine publish took 1.8 to 3.4 s, against 0.28 under another leader, and one a second queued for up to 109 s.
The followers were idle. Heartbeats still came, so nothing moved the lead. The opposite fault is [known too](bugs/starved-origin-changes-leaders.md), so whatever moves it mustn't make it flap.

The hard part is to tell a starved host from a busy one. A leader always has more work than its followers, and that work follows the lead.

## The options

A model weighed these. Only the last was built.

| Signal | Why not |
|---|---|
| How long publishes wait | A large import or a far follower looks the same, and a follower has no figure to compare. |
| How late timers fire, or Go's scheduling latency | Both rise with the node's own load. 400 builders would move the lead in the middle of their uploads, and then again. |
| `steal` in `/proc/stat` | It misses quotas and other processes, and is Linux's alone. |
| The process's CPU time against its cores | Many guest kernels count stolen time as the running task's. |
| **Timing some hashing, in steps** | |

The fastest step of a probe stands for what each would take undisturbed, so the result is the share of time that the host gave. A slow processor doesn't lower it. The probe yields between steps and doesn't count that, so the node's own goroutines hardly do.

| The share, in eight probes of 0.2 s on a busy machine | % |
|---|---|
| An idle process | 75 to 95 |
| With 20 busy goroutines a core that allocate, and a heap of 200 MB | 68 to 73 |
| The same with next to no heap, so that it collects all the time | 42 to 52 |
| One core, shared with two spinning processes; idle or busy | 24 to 30 |

The third row would pass for starved, since the collector's pauses count. A node's heap is far larger than that.

## The rule

While there are publishes the leader takes a probe of 20 ms every 2 s, which is 1% of a core. Under 55%, it and its followers each take one of 0.2 s. A follower with 1.75 times the share in four rounds running is handed the lead, so in about 8 s.
Hosts that are all starved alike move nothing. If the starvation does follow the lead, as with a neighbour that the leader's traffic keeps busy, each node gives it away twice, and then once in 10 minutes.
A node that is about to hand the lead to one [nearer to the publishers](far-uploads.md) makes the same comparison first.

## What it costs, and what isn't shown

- A handover, as when the lead follows the publishers. If the starved node was the one beside them, each publish then takes about 0.7 s more than it would there on a sound host.
- The tests give each node a share, and check the rule. The probe has a test on the simulated clock. It has not met real stolen time.
- In one run of the real program, a leader that was held to one core kept the lead. Once two spinning processes shared that core it measured 27% against 79%, and handed over after 9 s.
