# A node that is upgraded after a vouch says that it has moved

State: fixed

**Found by** a model's independent test of this round's fixes. [The fix for marks of 0.4.0](new-mark-of-0.4.0-proves-left-machine.md) caused it.

**How it showed** Beside a dead node, a follower on 0.4.0 was rebooted, vouched for and upgraded in place. It said that it had run on another machine, and refused every vouch, also after a reboot.

**Cause** Its mark took the lineage of a boot whose naming entry was not committed. Only a committed name makes a lineage current, so the node was superseded by its own entry, and saved that.

**Fix** Such a mark is void: the node is unproven, as after a reboot, and open to a vouch. Carrying it over as a lineage that was never named would have had it believed everywhere, on a machine that the node had left too.

**Test** `TestAnEarlierReleasesMarkWithAnUncommittedNameTakesAVouch` fails without the fix. The tester's script passes.

**Cost** One more vouch, if a node is upgraded in that state while a member is missing. The cost of the earlier fix stays: a node that had not even stored the entry is superseded once it gets it.

**For the changelog** If you upgrade while a member is missing and publishing has stopped, `status` may ask for `member vouch` again.
