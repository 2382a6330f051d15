# Spreading a burst in steps

A model did this work. [Versions that come faster than they spread](bursts.md) is about the same trouble before there was a push.

## The problem

On 200 real mirrors, 0.8.0 took 19 to 28 s at the 99th percentile for 70 publishes of 20 kB a second, and 12.9 s for 10 MB each second. The bytes of the first fill an eighth of a 100 Mbit/s link.
Every version had its own announcement, bundle, stop requests and commit, and the push could skip none. In a traced run of 104 a second, the typical version was decoded 0.5 s after it was due, at the mirrors that finished its push, and served after 20 s.
One push in twelve was given up. Mirrors then asked for what they had dropped, each towards another version, while the push went on.

The limit is about 0.6 s for the first load: the acknowledgement and the path. For the second it is 1.1 s if every mirror takes every version, which needs 97% of a leaf's link and all of `asia`'s relays.

## The design

| Choice | Why | Instead of |
|---|---|---|
| The origin tells mirrors of several versions in one step | It bounds every cost of a version at once: announcements, offers, bundles, commits, witnesses. Mirrors that only ask, and those of 0.8.0, gain too. All skip the same versions, so none asks a relay for what that never gets. | Each mirror skipping by itself, which [took two rules](bursts.md) and left 0.7.0 with a median of 2 to 3 s |
| The leader marks the entries that don't end a step, and appends one to end the last | Holders mix the nodes' shreds, so the nodes must cut the same steps | A timer at each node, which differs whenever a publish comes near its end. The roots' stamps are whole seconds, and can't tell that a burst is over. |
| Only the news is held, as a snapshot of the board | Publishers and readers at the origin wait for nothing | Fewer, larger groups in the log, which would slow every publisher |
| The nodes come with the announcement, as before | A step's are worked out once, and relays pass them on. So there was nothing left for the bundle to carry. | Nodes in the bundle, which we had expected to need |
| Four steps at once, and then four a second | A few quick publishes wait for nothing | |
| Large bundles at 8 MB/s, after a first that is free | A leaf's link is then a fifth idle, so it makes up for a delay. A fix behind a lone change doesn't wait. | |
| A mirror that gives up a push in a burst only asks, until it has caught up | Requests and pushes that share a link both look stalled | See below |

## On real machines

200 mirrors, as in [the full-size runs](experiments/full-size), one run each. The first build had 2 million files and the second 2,000, on other machines and with other work of the same days, so small differences mean nothing.
The second had the steps, but not yet the last two changes to the mirror.

| s from due | Before: p50; p99 | With steps | Limit |
|---|---|---|---|
| 32 publishers of 20 kB | 18.6; never, at 104 a second | **0.53; 0.90**, at 125 a second | 0.5, with its acknowledgement of 0.25 |
| Half, 90% and the last of the mirrors | 20.0, 25.5, never | 0.54, 0.62, 0.82 | |
| A relay's open files: median; most | 2,550; 4,783 | 505; 755 | 360; 628 when quiet |
| The origin's copies | 10.4 | 5.8 | |
| 10 MB each second | 1.51; 6.60 | 1.93; **2.66** | 1.1 |
| The origin's copies | 4.4 | 3.6 | |
| Routine | 1.41; 1.74 | 1.40; 2.07, of only six publishes | 1.1 |

**The median of the 10 MB load got worse by 0.4 s.** That is the wait for a step, which `eu` didn't need. The pace is the same for the whole fleet, since a region that skipped other versions would need bundles of its own.

## What each part gains

The Internet fleet with 24 mirrors, on 8 to 12 cores of a quiet machine, in turns. Each figure is one run's p99 in s. "The mirror alone" is the same build with no version ever held.

| | Before | The mirror alone | With steps |
|---|---|---|---|
| 16 publishers of 20 kB | 4.5, 8.8, 7.8 | 4.6, 6.1, 5.4 | **1.0, 1.2, 1.0** |
| Their publishes a second | 65 to 77 | 90 to 112 | 116 to 132 |
| Copies into a mirror; out of the origin | 3.1; 9.4 | 2.5; 8.6 | 1.6; 4.5 |
| 10 MB each second | 11.2, 10.0, 8.2 | **4.9, 3.5, 3.6** | 5.7, 5.6, 5.2 |
| Routine, short of CPU | 2.3, 2.0, 1.7 | | 2.9, 2.3, 1.9 |

**The pace for bytes loses in this fleet.** Its regions have one or two gigabit relays each, and we infer that they can't carry even 8 MB/s. A mirror that must skip all the same waits for a step on top of two transfers.
On 200 real mirrors [the two had the same tail](overload-at-full-size.md#in-turns-with-080), and the pace a worse median. It stays for loads that pass the links' rate.

In the routine runs the origin also sent 0.3 more copies, each time. A distant node has more lanes than shreds left, so it was no longer stopped. Feeders of a large bundle now always are.
After that, 14 mirrors on a busy machine had a routine p50 of 1.10, 1.72 and 1.28 s against 1.10, 1.18 and 1.45, on 4.1, 4.7 and 4.1 copies against 4.0, 4.1 and 4.5. Both followed the share of late packets, and the one calm pair was alike.

## What lost

**Stopping a superseded bundle, and keeping the lanes** ([patch](experiments/steps/stop-only.patch)). We expected it to win, since the mirror stays in the push. But behind any buffer the bundle has been sent already.
On a simulated link of 24 Mbit/s with 4 MB each 0.8 s, the worst lag was 9.7 s, against 3.4 with the lanes closed.

**More patience for small bundles in a stream, and new lanes while bundles are under way** ([patch](experiments/steps/patience-and-relink.patch)). These ran with 16 publishers on seven cores of a busy machine, on which 40 to 60% of the lab's packets were late.
Each figure is one run's p99 in s.

| | 30 mirrors | 34 mirrors |
|---|---|---|
| Lanes open again at once after a small push is given up | 2.8, 7.1 | 8.9, 17.2, 12.0 |
| And patience | 7.6, 2.4 | 11.1, with less of it |
| And new lanes | **1.4, 1.2** | 18.9, 16.7, 18.8, 16.2 |
| Both, and asking until caught up | | 18.4, 14.4 |
| **Only asking until caught up** | | **9.6, 4.5**, with a quarter as many pushes given up |

Patience avoids the first stall, and makes a real overload twice as bad, since the push has up to twice the bytes of asking. The rule that won is also the simplest. Two steps a second, with patience, gave 8.7 s with 34.

## What stands in the way

- **A fleet with no CPU to spare still falls 5 to 10 s behind** in such a burst. The pace is fixed, and the origin could learn from the check-ins that it is too fast.
- **Small steps cost 1.6 times their bytes** in parity.
- **The 10 MB load can't come nearer its limit** than one step's wait, 1.25 s, while a fifth of the link is kept free.
