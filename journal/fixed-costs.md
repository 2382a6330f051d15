# What one more mirror costs

**The problem.** With 2,000 mirrors each origin node held up to 9,300 sockets, a cold start took 16 copies from the origin, and 32 cores needed 6.7 s for a small change.
The targets were 3,000 sockets, 5 copies and 2.5 s. A model did this work. **Nothing was run with 2,000 mirrors.** The sockets' target is met by extrapolation, the copies' is missed, and the lag's is not shown.

## Sockets

A mirror that relays feed still had three or four idle connections to each node. It opened them in its first seconds, to ask for heads, offers and announcements, and its reminders to [witnesses](rebooted-mirrors.md#witnesses) then kept them alive.

| Option | Outcome |
|---|---|
| A short idle timeout | Every mirror reports each switch at the same moment, so all would still be connected at once. |
| Have relays gather their followers' watermarks | Fewer requests too, but a relay that dropped one could make a node vouch for a restored disk. |
| **End each connection with its reply** | Chosen, for mirrors that don't listen to the origin. Fetches and holds keep theirs. |

Only the last was built. It costs three handshakes for each mirror and switch: with 600 mirrors the origin sent 15 to 23% more for a small change, and took about the same CPU.

## A cold start

Counting the origin's replies by route, with 250 mirrors on four cores, showed a loop. The control port was slow, so check-ins timed out. A mirror with no plan then took the whole tree from the origin,
which never refuses one that has no relay. That slowed the control port further. 127 mirrors did so, and the origin sent 91 copies. When no check-in timed out it sent about 6.

| Option | Outcome |
|---|---|
| Wait longer for a plan | Every new mirror whose control port is blocked would wait too. Not built. |
| **Ask for one object as a mirror that can wait, and hold back while the origin refuses it** | Chosen. A fleet with under eight relays is never refused, so it never waits. It needs nothing new of the origin. |
| New leaves wait while their region gathers holders | With starts spread over 20 s, leaves took 7 MB and not 35, but shares grew as much: 6.2 copies against 6.1 and 6.5. It also took the simulator's trickling fleet past its limit of copies received. Reverted. |

A new mirror also no longer watches the origin before it has a plan. With both, the same 250 mirrors took 7.1 and 5.7 copies, in 66 and 32 s. The run with 91 copies had taken 29 s, since a gigabit origin carries a tree of 13 MB quickly.

What is left is 2.5 to 4.5 copies of shares, since holders change while none has a rating, and about 35 kB for each mirror in handshakes, plans and heads. With 2,000 mirrors and 13 MB that alone is five copies.

In the simulator, 600 mirrors take 5.4 to 6.4 copies of 14 MB, and 4.7 to 5.4 of those are shares. The first 24 holders are drawn blind, 17 of them weak, and have their three copies within 1.6 s.
In the next 5 s they give way to 40 strong ones, each of which fetches what it lacks of its new share.

| Four seeds: copies; p99, s | 14 MB, 600 mirrors | 100 MB, 300 mirrors |
|---|---|---|
| As it is | 5.4 to 6.4; 8 to 12 | 4.3 to 5.1; 18 to 22 |
| [The first holders stay until the region has a version](experiments/keep-first-holders.patch) | 4.5 to 5.3; 8 to 9 | 4.2 to 5.3; **20 to 29** |

That saves a copy of a tree which is too small to matter, and slows the copy of a larger one. It was left out, so **the target of 5 is still missed.**

## CPU

In a profile of 60 mirrors with a small change every 6 s, fetching and committing the change were about a seventh of the time. Waking up was a quarter, and defragmenting and compacting a fifth.

| Change | Without | With |
|---|---|---|
| A mirror's periodic loops wake on one beat: an idle fleet of 40, one run each | 2.65 ms and 51 switches a second | 2.42 and 39 |
| Spare relays are drawn only when the list changes or one fails. They were drawn every 2 s and at each switch: a draw from 2,000 | 0.39 ms and 220 kB | None |

## Together

    sudo slipway-lab fleet --mirrors 600 --seed 51 --sessions 0 --change small --count 3 --warm-up 0 --settle 6s --drain 3s

The two builds ran side by side, each on 16 cores of one VM, with seeds 51 to 53. Neither has the coded push. The VM's cores waited 180 to 390 s for their host in each run,
and a limit of 88 s cut the first run off after its cold start, and the third before its last change.

| | `10009fc2` | `ae93b4d2` |
|---|---|---|
| The origin's copies from cold | 48.6, 7.5, 62.8 | 20.1, 8.4, 6.1 |
| The cold start's p99, s | 49, 19, 31 | 50, 19, 32 |
| Sockets of the fullest node; second and third runs | 2,124, 2,252 | 808, 792 |
| CPU a small change, ms: gigabit relay; leaf | 72, 53; 32, 19 | 65, 47; 29, 16 |
| Lag p50; p99, s; second run | 1.19; 2.58 | 1.15; 1.71 |
| The origin's bytes over a small change's | 10.3, 3.9 | 12.6, 4.5 |

The leader now has one socket for each mirror and about 200 more, which would be 2,200 at 2,000. We didn't trace the run with 20 copies. The lag has one pair of runs, which shows nothing.

## What is left

- The defragmenter rewrites an index that the next publish replaces.
- Each switch costs seven requests to witnesses.
- A crowd of first check-ins overloads the control port with handshakes, and each that times out makes another.
