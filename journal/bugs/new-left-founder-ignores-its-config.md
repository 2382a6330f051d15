# A founder on the machine that it left ignores its config

State: fixed

**Found by** a model's independent test of this round's fixes. 0.4.0 has it too.

**How it showed** A one-node origin was moved and grown to three. Started on the machine that it had left, with its current config and the others paused, it led alone and used a number again.

**Cause** Its old mark proved it, and it was a majority of its old membership. Only a peer can tell that a lineage has been left behind, and a majority of one has none.

**Fix** A sole voter's mark is void if the config lists a node that the log doesn't, so it waits as after a reboot. With a good mark it also listens for half a second, and is no quorum
once any node knows of a commit that it lacks. In what remains its disk, mark and config are those of a plain restart, after which it must go on. It still asks its mirrors.

**Test** `TestAFounderOnTheMachineThatItLeftWaitsForTheNodesThatItLists` and `TestAFounderOnTheMachineThatItLeftHeedsPeersThatItsListLacks` fail without the fix. The tester's script passes.

**Cost** Each restart of a one-node origin takes half a second more to lead. One whose config is edited to list a node before `member add` needs a vouch, or the edit undone.

**For the changelog** The first node of a cluster that has grown no longer publishes alone on a machine that it had left, if its config names the others or it hears them.

## In 0.6.0

**Fix** A sole voter that has moved goes on only after the mark that it left has lapsed, and then the old machine [waits as after a reboot](../old-disks.md). The check of the config's list is deleted.

**Test** `TestAFounderThatHearsNobodyDoesNotLeadOnTheMachineThatItLeft`, seen to fail without the wait.
