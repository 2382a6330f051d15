# An unreadable object keeps withdrawn bytes in its pack

State: fixed

**Found by** the project's own journal.

**How it showed.** A server stays `pending` while the file's pack has a needed object that gives a read error, and that no other server has. It gives the withdrawn file to nobody.

**Cause.** Erasure deletes the whole pack, and the disk may yet give that only copy back.

**Fix.** Only the operator can weigh the last copy of an object against a takedown. The server's log now names `slipway verify --data DIR --give-up-unreadable`. That reads each damaged object of those packs once more, copies out all that is sound, deletes the packs and lists what is lost.

Zeroing the withdrawn frames in place was weighed: packs are never overwritten now, and a download that has checked a frame relies on that while it sends it. It could also lose data: after a bad sector the index may lack frames that a version needs, so they look like dead space, and a copy of the store by hard links would be zeroed too.

**Test.** `TestABadSectorThatNobodyCanMendHoldsUpNoTakedown`, seen to fail without the fix, and `TestAnObjectThatCanBeReadAgainIsNotGivenUp`.

**Cost.** The server must be stopped, and the object is lost unless a copy turns up.
