# A takedown takes effect only once the one before it is saved

State: fixed

**Found by** a model, reading the fix for [a cache that kept a chunk](v6-cache-keeps-taken-down-chunk.md).

**How it showed** A server whose disk had stalled, or whose store was being recounted, obeyed one order and went on giving the file of the next.

**Cause** Showing an order and saving one shared a lock. And whoever heard an order also saved it, so a mirror or a cache wasn't listening for the next.
A cache also waited for the last order's erasure, and for any write under way.

**Fix** Hearing an order waits for no disk. A task of its own saves it at once, and so does anything that needs it saved: a transfer, a checkpoint or an erasure.
The store ignores an earlier order that reaches it after a later one.

**Options** A second lock alone would have passed a test with two callers, and changed nothing on a mirror.

**Test** `TestAnOrderTakesEffectWhileTheOneBeforeIsBeingSaved` and `TestSavingAnEarlierOrderLeavesALaterOneWithheld`, seen to fail without the fix. Not tried on the real programs with a stalled disk.

**The rest, in 0.7.0** A mirror's watcher still stored a new version's manifest nodes, so after a publish a stalled mirror heard of an order only at its next check-in, and one with no key only at its next poll.
A key list was saved under the board's lock, which kept out every order. Now a second task asks for orders every 2 s while the watcher is stuck, and a key list waits 2 s for the disk, outside that lock.
A second long poll was not built, since it would cost every mirror a connection. `TestAMirrorThatIsStuckOnAnAnnouncementHearsAnOrder` and `TestAKeyListTakesEffectWhileTheDiskHangs` were seen to fail without that.
