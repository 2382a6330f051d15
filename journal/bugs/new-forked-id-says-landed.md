# After `recover` drops the log's own history, its ids still count as landed

State: partly fixed (a fork whose first versions no server has)

**Found by** a model's independent test in the last round.

**How it showed** A backup that was started without `recover` acknowledged a job. `recover` kept a mirror's longer history, and said to publish the other's changes again. The job exited 0 and published nothing. So did one whose version an earlier recovery had lost, after a second recovery on the disk that still had it.

**Cause** Every request up to the log's last committed version was kept, whether or not the new head came from that version.

**Fix** Requests are forgotten from the fork on, unless the later versions are shown to continue the log's. So are those whose numbers a key list has cut off. To find where the fork begins, each server that is ahead is asked for its roots down to one that the log shares.

**Test** `TestAnIDOfAHistoryThatARecoveryDropsCanLandAgain` and `TestAnIDThatAnEarlierRecoveryLostCanLandAgain`, seen to fail without the fix. The tester's scripts pass.

**Cost** One more request to each such server, or up to 30 s if it has skipped many versions.

**What remains** A fork whose first versions every server has skipped or let expire is found late, or not at all, and ids from before that point still count.
A root names only its parent, so across a gap nothing tells a fork from a node that was merely behind. To forget every id that isn't shown to lead to the head would let old jobs land twice
after most recoveries from a backup. `TestKnownAnIDOfAForkThatTheMirrorSkippedCanLandAgain` shows it.

**For the changelog** A job whose version `recover` dropped with a second history can be run again with its `--id`.
