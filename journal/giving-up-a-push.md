# When to give up a push

## The problem

With 600 mirrors on real machines and a tenth of the relays frozen, the p99 was 3.3 s, but 2.2 to 2.5 s among mirrors that finished their push. Giving up cost 1.3 to 2.2 s of asking, whatever had come, since scattered shreds hold few whole objects.
Some gave up with 700 of 726 shreds in hand. Two such stalls then cost a mirror its lanes for a minute or more, though the fault was its feeders'.

## What changed

| Change | Why |
|---|---|
| A push under a third of the link gets 1.5 s, not 0.6 | Its feeders are waiting themselves, or busy, and it speeds up as the region finishes |
| Under 12 Mbit/s it gets 0.6 to 1.5 s, by how much has come, and none is given up that would end before asking could | |
| Only a push that was slow with every feeder sending counts towards a rest | A silent feeder says nothing of the link |
| A feeder that sent not even the note has no slots until it is heard again | Its lanes take 20 s to time out |
| After a stall the standby relays are asked at once | The feeders have had their chance |

The simulator has no rests and forgets no feeder, so the third and fourth have only unit tests.

| 140 fast mirrors, 12% of the relays at fault in each publish, eight seeds | Frozen: p99; worst, s | Trickling |
|---|---|---|
| Before | 2.01; 3.92 | 1.63; 3.09 |
| 1.5 s | 1.75; 4.17 | 1.62; 3.15 |
| And the standby, with the laggards rested | 1.74; 3.32 | 1.61; 2.55 |
| As it landed | 1.76; 3.43 | 1.60; 2.56 |

Gigabit relays send at 45 MB/s in [this harness](experiments/coded-push/harness_test.go.txt), as the real ones did. One seed's p99 differs from another's by 0.3 s and more.

With 600 mirrors on real machines the frozen p99 was then 2.55 s, or 1.39 times the routine one, where the target is 1.15. That is one run, on other machines than the 3.3 s, and with other changes too.

A liar, a trickler and a withholder among 20 real mirrors gave a p99 of 8.5 and 10.9 s, and before these changes 11.5 s and two versions that had not come by the run's end. The four cores were overloaded, and the cause wasn't traced.
A mirror that is short of CPU waits up to 6 s for its push, which may explain it.
With 24 mirrors on 12 calmer cores the same three gave 3.9 s, and 3.9 s on 0.7.0, in one run each. Two mirrors were late, both in `asia`, which had a single gigabit relay. The others stayed under 1.7 s.

A model traced it on 0.9.0, with `fleet --internet --mirrors 20` on six busy cores, in one run each. That fleet has four gigabit relays, so three bad ones leave two regions with none.

| The three relays | p99, s: `eu` | `us` | `asia` |
|---|---|---|---|
| Lie | 1.6 | 2.9 | 8.2 |
| Withhold | 2.2 | 5.5 | 3.4 |
| Trickle | 1.9 | 3.8 | 2.8 |
| One of each | 1.9 | 6.3 | 6.0 |

`eu`, which kept a sound gigabit relay, was hardly hurt. In the first run the liar in `asia` had lost its place, and the region's only holder had an uplink of 50 Mbit/s and two followers.
Their two copies take 3.2 s of that link, and 4 s with parity; they had each version 2.1 to 6.9 s after the holder. With under three followers a relay's rate is never held against it, so its rating stayed at 20 MB/s.
So most of this is the uplinks that are left, and not the kind of fault. The runs weren't compared with three frozen relays, and nothing was changed.

## What failed

[These](experiments/coded-push/relieve-and-widen.patch) ran with 210 fast mirrors and four seeds, beside a more patient rule that gave 1.83 s.

| Trial | Frozen p99, s | Bytes received |
|---|---|---|
| Deal out a lagging feeder's shreds after 0.15 s, and give the others its lanes | 1.95 | 1.21, from 1.17 |
| Only the lanes | 2.10 | 1.17 |
| Both, with twice the lanes | 1.97 | 1.23 |

We expected the live feeders to have shreds to spare. But their uplinks are full: each has about 30 followers, and the median rises from 1.07 to 1.20 s when 15% of the relays freeze, which is just the capacity lost.
A follower can then only gain what another loses.

## What stands in the way

That capacity, and the plans after a freeze. A holder that was silent once is rated weak for 15 s or more, and relays of 100 Mbit/s become feeders in its place. The slowest mirrors had two or three of those.
Not reporting silent feeders took the p99 from 1.82 to 1.68 s, but would leave a relay that withholds in its place for good, so it was left out.
