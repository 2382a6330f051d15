# Takedowns that a recovery merges stop mirrors, or lapse

State: fixed

**Found by** a model's independent test of recovery: the first and third on the real programs, the second by reading.

**How it showed**

1. An origin on an old disk took a file that the lost history had taken down. After `recover` had found the order, no mirror could follow: the head needed bytes that nobody would give.
2. Two histories each had an order against one file, and one had lifted its own. If that came last in the merged list, the file could be published, though the other order was listed as in force.
3. A mirror with a late checkpoint came back while the recovered origin was down, and a second recovery followed. Its takedown and revocation were lost, and the file was served.

**Cause** Servers go by a file's last order, which covers the entries up to its stamp. That holds within one history, and the merger only joined the lists.
In the third case, `recover` dismissed displaced checkpoints of an earlier key, and the mirror then replaced its one.

**Fix** The walk that makes trees whole reports each entry that an order in force doesn't cover, and leaves it out of exports too. The plan replaces such an order, and any that isn't its file's last.
It also takes revocations and new takedowns from the displaced checkpoints that the origin was still heeding.
That alone left the real case failing: the mirror had never checked in, so `recover` didn't find it. A mirror now keeps its displaced checkpoint through a recovery that lost nothing of its own.

**Options** Raising the order's stamp in place changes its identity, so the admin's notes would bring the old one back after a lift. Replacing every found order needs no walk, but renumbers them all in any recovery from a mirror.

**Test** `TestAnOrderThatARecoveryFindsCoversTheFileAsItWasPublishedSince`, `TestNoOtherHistoryUndoesATakedown` and `TestWhichCheckpointsABoardKeeps`, seen to fail without the fix.

**What is left** A mirror can't tell an order that a recovery missed from one that it dropped. So until it has reached the origin, it may fetch that file from a peer and serve it.

**For the changelog** If a file was published again on an origin that had lost its takedown, `recover` kept the order but not the erasure, and mirrors stopped at that version.

## In 0.8.0

What was left is fixed by [warrants](../warrants.md): a mirror keeps an order that the admin signed until the origin's checkpoint shows that it has been dealt with. `TestNoRotationOrRecoveryUndoesATakedownOrARevocation`.
