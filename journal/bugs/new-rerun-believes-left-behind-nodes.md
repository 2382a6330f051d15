# A rerun believes nodes that a recovery left behind

State: fixed

**Found by** a model, which read the argument for committing beside the wait, and reproduced it on the real programs.

**How it showed** Two nodes were left behind by a recovery, and the recovered one was 400 ms from the publisher. The publish was killed once the two had made its version, before the news arrived.
Run again, it printed that version and exited 0. The recovered origin lacked the file. A tar and a working copy did the same.

**Cause** Only a request waited for news of a recovery. The question whether an earlier run's request had landed did not, and a working copy asks it before it has a ticket.
While requests were sent only after the wait, such nodes got one only from a publisher who couldn't hear the news.

**Fix** That question now waits for the same servers, and shows the newest key list to each node that it asks (`publish/fence.go`). The rerun publishes to the recovered origin.

**Test** `TestARerunDoesNotBelieveLeftBehindNodesThatItsRequestWasSaved`. Seen to fail without the fix.

**Cost** One more call after an interrupted run, and up to 2 s while a member is silent.
