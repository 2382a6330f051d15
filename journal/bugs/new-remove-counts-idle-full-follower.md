# `member remove` counts an idle follower whose disk is full

State: fixed

**Found by** a model's independent test of this round's fixes. 0.4.0 has it too.

**How it showed** A follower's disk filled after the last publish. `status` showed no problem, the other follower was removed, and publishes failed.

**Cause** The check for bug 84 learns of a full disk only from an entry that has failed.

**Fix** Before a voter's removal the leader asks the others for their room, and refuses unless a majority of them have some. A node with no more than 4 MiB free says so in its status.

**Test** `TestARemovalDoesNotCountAnIdleFollowerWithAFullDisk` fails without the fix. The tester's script passes.

**Cost** One round of calls for a removal. It is refused while the disks that the quorum would need are full or stalled, even if the node to be removed is dead.

**For the changelog** `status` shows an origin node whose disk is full before a publish fails on it, and `member remove` doesn't count such a node.
