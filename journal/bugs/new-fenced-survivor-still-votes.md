# A survivor that `recover` has stopped still votes

State: fixed

**Found by** a model's independent test in the last round, and in three of its six runs under load. 0.4.0 has it too.

**How it showed** The dead leader came back between `recover` and the start of the recovered node. It led for up to a second with the survivor's vote. Waiting publishes exited 0, and were lost.
Every node could reach every other, so this is not [22](022-left-behind-nodes.md).

**Cause** A node that knew of a recovery refused calls and readers, but its log still voted and took entries. It told the others only once a second, and nobody asks a member that is present.

**Fix** Such a node drops every message of the log, on streams that are open too, and after a restart. So it is part of no majority, and the others see it as absent.

**Test** `TestANodeThatWasLeftBehindGivesNoVoteAndTakesNoEntry` and `TestANodeThatIsLeftBehindWhileItFollowsTakesNoMoreEntries`, both seen to fail without the fix. The tester's script passes.

**Cost** None. A survivor that runs 0.4.0 still votes.

**For the changelog** A node that has heard of a recovery no longer helps the other old nodes to acknowledge publishes. If a survivor runs 0.4.0, stop it as soon as `recover` has finished.
