# Across regions, a publish waits 5.3 s when the leader goes dark

State: fixed, and in no release

**Found by** `slipway-lab faults --far --farm 24 --seed 3`, on four cores.

**How it showed** The leader went dark 0.35 s into a burst, and the election took 2.9 s. Most of the burst was acknowledged after 3.9 s, and two publishes after 5.1 and 5.3 s. The limit is 5. Nothing was lost.

**Cause** The times were the election's 3 s, the 2 s that a publisher [gives an absent member](../group-commit.md#a-silent-node), and a commit. That wait began only with a ticket from the new leader.
It struck publishes whose uploads only the old leader had, since they begin again, by when the absence is no longer recent. The first guess, that the 0.7 s for the old leader's copy was to blame, was wrong: that passes meanwhile.
The run's history was not kept, and one more run of the seed didn't meet the case, so this rests on the times and on the test below.

**Fix** Each ticket says whom to ask if its issuer falls silent. The publisher asks when it gives up on that node, so the 2 s pass during the election. An inquiry now also stands only for the members that it asked.

**Test** `TestTheWaitForASilentLeaderPassesDuringTheElection`, which waited 2 s without the fix, and `TestAMemberThatGoesAbsentLaterIsAskedToo`.
On seed 2 the judge's search for an order once gave up after a minute; the 517 acknowledged publishes there were numbered in real-time order.

**Also seen** `slipway-lab faults --stages --seed 6`, with the nodes side by side, decided no publish for 6.2 s. That wasn't traced either, and may have another cause.
