# A far origin loses its leader, on real machines

With the origin in three regions, 0.8.0's fleet had a p99 of 3.3 s when the leader was killed and 5.5 s when it froze. The fix that was struck on release day was acknowledged in 3.7 to 4.4 s, against about 2 in [the farm](far-publish.md).
A model [traced each step](experiments/far-failover/add-trace.py), first in the lab and then with 200 real mirrors.

**The stage was the wrong guess.** In the lab the fix that was struck under a stage took 2.07 s, and on the real machines 2.43. With no stage the same machines took 2.8 and 2.9 s after a kill, and 4.0 and 4.2 after a freeze.
We also suspected the handshakes of hundreds of mirrors at the new leader. They queue apart from a publisher's, whose 96 lanes opened within 30 ms of each other. 0.8.0's runs had 600 mirrors and stock clients, so what else they met is not known.

## Where the time went

Each column is one publish of 10 MB, struck 0.15 s in, with [lanes at every node](lanes-at-every-node.md) already. Times are in s from its start.

| | Killed, under a stage | Killed | Frozen | Frozen, and the successor had just restarted |
|---|---|---|---|---|
| The successor misses the leader | 0.35 | 0.29 | 0.96 | 0.53 |
| The far follower does | 0.38 | 0.33 | **1.63** | **1.43** |
| The new leader has committed | 0.88 | 0.76 | 1.97 | 1.81 |
| The publisher has its word | 0.93 | 0.82 | 2.02 | **2.43** |
| It knows what the leader lacks | 1.02 | **1.09** | **2.57** | 2.47 |
| Its lanes are open | **1.20** | **1.28** | **2.75** | It is beside the leader. |
| It has uploaded | 1.84 | 1.79 | 3.25 | 2.63 |
| The leader has coded | 1.92 | 1.91 | 3.35 | 2.71 |
| Acknowledged | 2.40 | 2.78 | 3.94 | 4.17 |
| The fleet's p99 | 3.81 | 3.33 | 4.83 | 4.48 |

## The changes

Each has a test that was seen to fail without it, but for the two marked. The gains are read from those traces, and weren't timed one by one.

| Cause | Change | Should gain, s |
|---|---|---|
| An election needs both survivors. `asia`'s lossy link had raised [its patience](quick-failover.md#the-timer) to 1.4 or 1.5 s, where the other's was 0.5 to 0.8. | A follower waits 0.7 s at most once another has asked for votes. | 0.55 to 0.65, frozen |
| The successor stood a tick after it had missed the leader. | At once, since the others keep its request. No test. | 0.1, frozen |
| An upload has two or three calls under way. After a freeze, all but one had to make a handshake with the new leader, and the bytes waited for the slowest. | The publisher opens four connections during the election. | 0.27, frozen |
| Lanes followed the lead only if bytes had been offered to the old leader. | Also if it had only been asked about them. | 0.19 |
| A late reply to the first probe replaced the new leader's own word, which was then asked for again. | The fuller word is kept for its second. | 0.09, in the lab |
| A leader that has lately started asks 16 mirrors first. It began that during the election, but then drew 16 others. | It keeps the draw. | 0.16, or the whole wait for a silent one |
| The end of a node's last term had left it believing that no majority had room, so it confirmed the first tickets. This cause is inferred. | A poll that is cut short says nothing. No test. | 0.16 |

### The second run

The same plan ran again with those changes, and with others' work on mirrors and the push. The killed and frozen rows have a figure for each strike.

| The fleet's p99, s | 0.8.0, with 600 mirrors | First run | Second run | Target |
|---|---|---|---|---|
| Quiet: all 12 | 2.59 | 2.04 | **1.76** | 2.0 |
| The leader killed | 3.29, 3.28 | 3.33, 3.65 | 3.29, 3.35 | 3: **missed** |
| Frozen | 5.48, 5.43 | 4.83, 4.48 | 4.06, 3.19 | 3.5: **missed** once |
| Release day's fixes, servers killed | 5.55 | 3.43, with no stock clients | 3.25 | 3: **missed** |
| Its struck fix is acknowledged | 4.4 | 2.43 | 2.04 | |

- In the frozen run that missed, both followers' patience had grown, to 1.1 and 1.2 s, so neither could second the other sooner. Heartbeats queue behind a push on the leader's full link; that this was why is a guess.
- **Two of our readings were wrong.** We had put all of the slow `missing` call down to a handshake. It takes three round trips on an open connection too, as it lists the chunks of the 32 MB index. Only the frozen run's other three were a handshake.
  And that index made the expected upload look too large for lanes, so they still opened late, by one round trip. That was mended after the run, and should gain 0.09 s. The lab's index of 1 MB had shown neither.

### The seconded timeout

A leader's own pauses are seen by every follower, so the least patient follower knows of them too. Loss is a matter of one link. So the shorter of two patiences is the right one, and the longer was in use.
It isn't simply the shorter, since a leader's full uplink delays both links at once: while 400 builders started, one follower twice missed a leader that was alive. Hence 0.7 s of the second's own silence.
A node that is cut off asks for votes all the time, and one that starts does so once. Neither counts if the leader has been heard after such a request within 3 s.

**What it costs.** A leader's first pause of 0.7 to 1.5 s now costs an election if either follower's link has been even. Before, both had to be. Votes and the log are untouched.
Heartbeats on a second connection would hide lost packets altogether. That was not built, since it changes what nodes send each other.

## After two of three nodes restart

`faults --far --stages` still made publishes wait 4.5 to 5.9 s there. These are its steps, in s, in two traced runs.

| Step | Seed 910041, before | Seed 4411, with all but the last change | Change |
|---|---|---|---|
| Connecting and electing | 1.0 | 1.05 | |
| The missed entries reach the follower | 0.2 | **0.9** | |
| It fetches their objects | **1.7** | **1.6**, in two rounds | A node that is behind connects to the far ones during the election. Its first level then takes one round trip, not three. |
| | | | The leader pushes the largest 192 objects over its lanes, if they come to 2 MB. With 20 MB missed, a test's publish went from 7.2 s or more to 3.2. |
| Asking mirrors | 0 | 0.5 | |
| A builder's upload | **1.5** | 0 | A restarted leader didn't count as a successor, so it paused stages for the versions that had waited. It no longer does. |
| Copying and committing | 1.1 | 1.5 | A leader opens its lanes when it is elected, not at its first commit. |

Each figure below is one run's longest wait of a publish, in s, on five cores of a busy machine. Those in bold broke the limit of 5. No run broke another promise, but for one early expiry at a mirror that had been cut off, which had another cause.

| `faults --far` | Before | With all but the push | With all |
|---|---|---|---|
| 4411 `--stages --for 14s`, alternately | **5.1**, **6.5**, 4.1 | | 3.4, 3.9, 3.2 |
| 4411 `--stages` | 4.6 | **5.8** | **6.0**, untraced |
| 910041 `--afar --stages` | 4.5, and **an addition of 5.7** | 4.0 | 3.3 |
| 910033 `--farm 24` | | 3.2 | |
| 57112 `--afar --uploads` | | 3.0 | |
| 7301 `--afar --farm 6 --stages` | | 4.1 † | |
| 820004 `--stages` | | | 3.3 † |
| 8111 `--farm 8 --stages` | | | 4.2 |

† Some stalls were excused for hiccups. The builds that took turns also differ by an hour of other work on mirrors. So the limit is met more often, and still not always.

## What stands in the way

- **An election is three far round trips,** with the first commit: 0.45 s. Finding a frozen leader adds 0.7 s or more.
- **Asking what the new leader lacks** takes three round trips with a large index, or 0.28 s. Spread over the open connections it would take two.
- **The upload over 96 cold lanes** takes five to seven round trips, or 0.5 to 0.65 s. With 192 it was [0.12 s less](far-publish.md#what-stands-in-the-way).
- **The spread** takes 1.2 to 1.3 s from the coding to the p99, and more under a stage.
- **A follower that has missed many files** gets their entries over one cold connection. Compressing them would change what nodes send each other.
