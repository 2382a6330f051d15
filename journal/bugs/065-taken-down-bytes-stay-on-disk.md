# 65. Taken-down bytes stay on disk

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A server complied, with a dead copy of the file still in a pack. Others never complied, because of one rotten object of an abandoned upload,
or one bad sector.

**Cause** Only the pack that the index pointed to was rewritten. Erasure waited for every flawed pack, which a damaged object kept. A scan gave up at a read
error.

**Fix** Erasure [searches dead space](../recounts.md), and waits only for packs that may hold withdrawn bytes. A rotten object keeps its flag but not its pack,
and no lease keeps a damaged one. Scans step over bad sectors. A needed object that gives a read error, and that no other server has, still keeps its pack, and
the server says that it has not complied: it may be the only copy.

**Test** `TestCopiesThatWereFreedEarlierAreErased`, `TestDamageToAnAbandonedUploadGoesAtOnce`, `TestATakedownLeavesAVersionWithARottenFileOnOffer`,
`TestABadSectorHoldsUpNoTakedown` and `TestNoLeaseKeepsAWithdrawnFileForAPublishThatWasRefused`, seen to fail without their fixes. The three cases passed, with their variants.
For a time lone-damage-blocks-takedown failed its last check: the node [stayed `pending`](../refs.md#complied) for the hour that the abandoned upload lasted. Now, while a takedown is pending,
an upload ends once it has been idle for 30 s, as it does on a follower. The case passes, and `TestATakedownEndsAnIdleUpload` was seen to fail without that. A publisher that
pauses for longer just then, as in a slow `--check`, uploads again.

**Cost** Each order reads the dead space, up to a tenth of the store. A server without the file's chunk list rewrites every pack that has dead space, which may
be most of them.

**What failed, and wrong guesses** The fix for bug 1 first let a publish that the order overtook keep the file for as long as any upload lasted. Its bytes now go
within seconds of its end, though a node may say that it has complied before that.

**For the changelog** A server could report a takedown as done with a copy still on its disk, or never finish it because of unrelated damage. At its first
start, a server that has had takedowns looks for such copies, and may rewrite many packs.
