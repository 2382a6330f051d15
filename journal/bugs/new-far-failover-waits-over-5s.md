# Across regions, a publish waits 5.3 s when the leader goes dark

State: fixed, and in no release

**Found by** `slipway-lab faults --far --farm 24 --seed 3`, on four cores.

**How it showed** The leader went dark 0.35 s into a burst, and the election took 2.9 s. Most of the burst was acknowledged after 3.9 s, and two publishes after 5.1 and 5.3 s. The limit is 5. Nothing was lost.

**Cause** That run's history was not kept. Its times, and the logs of a later run of seed 1 that waited 6.9 s, show three:

| | Cost | Fix | Test, seen to fail without it |
|---|---|---|---|
| A follower took an entry for word from the leader when the entry's fetch ended, and so refused votes for longer. | 1.4 s of the election | It counts when it arrives. | `TestAFetchThatEndsLateIsNoWordFromTheLeader` |
| Publishes held one of their key's eight places while they waited for the old leader's copy of their uploads. | 0.7 s for each eight | A small one gives up its place. | `TestPublishesWaitSideBySideForALostLeadersCopies` |
| The 2 s that a publisher [gives an absent member](../group-commit.md#a-silent-node) began only with a ticket from the new leader. | Up to 2 s | Each ticket says whom to ask if its issuer falls silent, so they pass during the election. | `TestTheWaitForASilentLeaderPassesDuringTheElection` |

The last was at first taken for the whole cause, since the times fitted. The next fault run showed the other two.

On seed 2 the judge's search for an order once gave up after a minute; the 517 acknowledged publishes there were numbered in real-time order.

**Also seen** `slipway-lab faults --stages --seed 6`, with the nodes side by side, decided no publish for 6.2 s. That was [the runner's mistake](../fault-runner.md#a-stall-with-nobody-publishing).
