# Beside a switched-off node, the loss of the leader makes a publish wait 6.7 s

State: fixed

**Found by** a model's check of a record of clients' requests under faults. It was never released.

**How it showed** One node of five had long been dark, and the leader went dark half a second into a publish. That publish waited 6.7 s, where 5 are promised. 0.4.0 took 3.6 s.

**Cause** A trace showed four waits in a row: the rest of the 2 s in which the absent member is asked about a recovery, 2 s of silence from the old leader,
1 s in which the new leader asked both dark nodes for the upload, and the same 2 s of asking when the publish began again.

**Fix** A publish that begins again within 10 s of a full ask, under the same key list, doesn't ask again. A long upload's answers are older than that when it ends.
And of the unreachable members, a new leader asks only the last leader for an upload. The wait is now 4.4 s, and 4.8 s if the leader is lost 0.1 s into the publish, so little is to spare.

**Test** `TestAPublishThatBeginsAgainDoesNotWaitTwiceForAnAbsentMember` and `TestANewLeaderWaitsForNoUnreachableMemberButTheLastLeader`, seen to fail without the fix. The tester's script passes.

**Cost** An upload that only an unreachable follower has must be sent again.

**What failed, and wrong guesses** The first change alone left 5.0 s in the worst case.

**For the changelog** Beside an origin node that is switched off, each publish takes 2 s, in which that node is asked whether it has been recovered.
