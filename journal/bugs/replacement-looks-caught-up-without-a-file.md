# A replacement looks caught up without a file

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** A tagged version's file had rotted on two nodes, and the third got an empty disk. `status` showed no problem, so the old disk, with the only copy, might go.

**Cause.** A node may now join past such a version, and `status` didn't speak of damaged objects.

**Fix.** A node lists them as a problem.

**Test.** `TestNodesJoinPastAnObjectThatNobodyHas`, seen to fail.

**Cost.** None.
