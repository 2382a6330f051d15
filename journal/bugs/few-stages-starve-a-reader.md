# A stage that is sent on a few connections starves a reader

State: fixed

**Found by** a model's [fault runs](../overload.md#faults-during-a-stage).

**How it showed.** Eleven responses of a stage and one reader's shared a link that a router shaped to 40 Mbit/s, under BBR, with no added delay. The reader, who began 2 s later, got about 0.15 Mbit/s where an eighth is 5. That was package `uplink` alone, in three network namespaces.

**Cause.** With no `upload_limit`, stages are slowed for readers only once twelve of them have kept a queue for 1.5 s.

**What failed.** Two fixes were tried on that link:

| Attempt | The reader's Mbit/s |
|---|---|
| None | 0.04 to 0.16 |
| Any stage counts as a crowd while readers get over 64 kB/s | 0.14, 0.15, 1.4 |
| Any stage counts as a crowd while a reader's response is under way | 0.13, 0.19, 0.6, 1.3 |

In a trace of the second, the governor never saw a queue stand, so the count of twelve is not the only cause. Pacing stages by the link's best rate whenever anyone reads needs no queue. It wasn't built, since it would slow stages on links with room to spare.

**The second cause.** A reader that begins under a standing queue has that in its least round trip: 35 and 61 ms, on a path of 0.02. So it shows no wait, and its vote denied the queue.

**Fix.** Beside any reader, one stage is a crowd. A reader has no vote on the stages' queue if it shows no wait, but 30 ms would fit in its least round trip.

[The same link](../experiments/uplink-shares/stages.sh), with queues of 100 and 500 ms and stages to one host and to four, once each. The reader's Mbit/s in its eighth second:

| | Before | After |
|---|---|---|
| BBR | 19 to 25 | 29 to 36 |
| Reno | 4 to 9 | 29 to 34 |

The 0.15 didn't recur on this link, which sends single packets. Under Reno with the deep queue a reader still gets under 1 Mbit/s for its first two seconds, since a queue must stand for 1.5 s.

**Test.** `TestAFewStagesThatKeepAQueueMakeWayForAReader` in `internal/serve/uplink`.

**Cost.** If all of a relay's readers are far away, and its stages go only to mirrors whose own links are full, it may slow those stages though it has room.
