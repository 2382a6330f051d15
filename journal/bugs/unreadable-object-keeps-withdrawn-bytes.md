# An unreadable object keeps withdrawn bytes in its pack

State: open

**Found by** the project's own journal.

**How it showed.** A server stays `pending` while the file's pack has a needed object that gives a read error, and that no other server has. It gives the withdrawn file to nobody.

**Cause.** Erasure deletes the whole pack, and the disk may yet give that only copy back.

**Fix.** None was built. Zeroing the withdrawn frames in place was weighed: packs are never overwritten now, and a download that has checked a frame relies on that while it sends it. It could also lose data: after a bad sector the index may lack frames that a version needs, so they look like dead space, and a copy of the store by hard links would be zeroed too. It ends when that object's versions expire, or its file is taken down too.

**Test.** `TestKnownABadSectorThatNobodyCanMendHoldsUpNoTakedown`, expected to fail.

**Cost.** None.
