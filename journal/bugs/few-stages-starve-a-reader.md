# A stage that is sent on a few connections starves a reader

State: open

**Found by** a model's [fault runs](../overload.md#faults-during-a-stage).

**How it showed.** Eleven responses of a stage and one reader's shared a link that a router shaped to 40 Mbit/s, under BBR, with no added delay. The reader, who began 2 s later, got about 0.15 Mbit/s where an eighth is 5. That was package `uplink` alone, in three network namespaces.

**Cause.** With no `upload_limit`, stages are slowed for readers only once twelve of them have kept a queue for 1.5 s.

**Fix.** None. Two were tried on that link:

| Attempt | The reader's Mbit/s |
|---|---|
| None | 0.04 to 0.16 |
| Any stage counts as a crowd while readers get over 64 kB/s | 0.14, 0.15, 1.4 |
| Any stage counts as a crowd while a reader's response is under way | 0.13, 0.19, 0.6, 1.3 |

In a trace of the second, the governor never saw a queue stand, so the count of twelve is not the only cause. Pacing stages by the link's best rate whenever anyone reads needs no queue. It wasn't built, since it would slow stages on links with room to spare.

**Test.** `TestKnownAFewStagesThatKeepAQueueMakeWayForAReader` shows the count of twelve only.

**Cost.** Set `upload_limit` on a relay.
