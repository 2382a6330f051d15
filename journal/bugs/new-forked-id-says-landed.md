# After `recover` drops the log's own history, its ids still count as landed

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** A backup that was started without `recover` acknowledged a job. `recover` kept a mirror's longer history, and said to publish the other's changes again. The job exited 0 and published nothing. So did one whose version an earlier recovery had lost, after a second recovery on the disk that still had it.

**Cause** Every request up to the log's last committed version was kept, whether or not the new head came from that version.

**Fix** Requests are forgotten from the fork on, unless the later versions are shown to continue the log's. So are those whose numbers a key list has cut off. To find where the fork begins, each server that is ahead is asked for its roots down to one that the log shares.
If servers have skipped the versions between that one and the first that differs, the fork may have begun in any of them. `recover` says so, and their ids are refused, with advice to check the head and use a new id.

**Test** `TestAnIDOfAHistoryThatARecoveryDropsCanLandAgain` and `TestAnIDThatAnEarlierRecoveryLostCanLandAgain`, seen to fail without the fix, as was `TestAnIDFromWhereAForkMayHaveBegunIsNotCalledLanded`. `TestARecoverySaysHowEarlyAForkMayHaveBegun` checks the bounds.
`TestASlowMirrorThatSkippedManyVersionsHoldsUpNoRecovery` fails without the search's limit of 30 s. The tester's scripts pass.

**Cost** One more request to each such server, or up to 30 s if it has skipped many versions. After a fork, a rerun of a job that both histories have may exit 1.

**What remains** A root names only its parent, so the roots at hand are the same whether the histories parted early in a gap or late. A doubtful id must land in one case and not in the other, so it can only be refused
(`TestAnIDOfAForkThatTheMirrorSkippedCanLandAgain`). After 20,000 decisions the permanent record answers for it, and says that it landed.
If the gap reaches past the log's end, nothing tells a fork from a node that was merely behind, and its ids still count (`TestKnownAForkIsFoundAcrossAGap`). To doubt them all would fail old jobs after most recoveries from a backup.

**For the changelog** A job whose version `recover` dropped with a second history can be run again with its `--id`.

## In 0.6.0

An id counts as landed only if [the head is shown to descend](../recovery-plan.md#one-graph-in-place-of-the-merges) from its version. A checkpoint names the last 10,000 roots, so a fork shows across a gap, and its ids land again.
With no checkpoint and a gap, the log's ids are refused, even if the log was merely behind. They stay refused once the origin has forgotten them.
The tests are `TestAnIDCountsAsLandedOnlyIfTheHeadDescendsFromIt`, `TestAnIDOfAForkThatTheMirrorSkippedCanLandAgain` and the model test.
