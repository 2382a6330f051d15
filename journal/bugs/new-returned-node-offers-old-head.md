# A node back from a spare machine offers its old head, though its peer knows better

State: fixed

**Found by** a model's check of a record of clients' requests under faults. 0.4.0 has it too.

**How it showed** A node ran on a spare machine, and returned to its own, with the disk and mark that it had left. It reached a follower, but not the leader. It had offered version 4, and now gave 1 as `/latest`, and 409 for version 4.

**Cause** The follower knew that the node's lineage had been left behind, and didn't count it, but never told it. The node checked only its own log, which only a leader extends.

**Fix** Each envelope's sample says whether the receiver's lineage is superseded. A node that hears so, from a peer with at least its own commits, answers no reader until it has applied more than that peer had committed.
Its own log then decides. Votes and quorums are unchanged. A starting node also waits, for 5 s at most, until the log has reached each member that reports later versions, so that it hears this before it first answers.

A node that hears nobody can't tell this from a plain restart, after which it must serve. That is part of [bug 3](003-old-folder-keeps-its-mark.md).

**Test** `TestANodeThatAFollowerKnowsToHaveRunElsewhereDoesNotAnswer`, seen to fail without the fix. `TestALaggardThatNeverHeardOfALineageDoesNotSilenceIt` guards the other side. The tester's script passes.

**Cost** One byte in each envelope. Peers on 0.4.0 don't send it.

**For the changelog** An origin node that returns to a machine that it had left no longer offers old versions while it hears only a follower.
