# 1. A file that is published again after a lift is freed

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** After a takedown was lifted and the file was acknowledged again, clean-up freed it, up to on every origin node. Nothing showed as damaged.

**Cause** A takedown set the file's count to zero. The sealed node of a refused publish still counted it, and when that was freed it took the new version's
count. Replaying the log over a lost catalog zeroed a later entry's count in the same way. `dropRef` hid the error by stopping at zero.

**Fix** The zeroing is gone. A [census](../recounts.md) of the sealed nodes gives each withdrawn object its true count, also when a store of 0.4.0 is first
opened. If that shows a hole, or a count would go below zero, the store is recounted.

**Test** `TestARefusedPublishTakesNoCountFromAFilePublishedAfterALift`, `TestAStoreThatAnOldReleaseMiscountedHealsWhenOpened` and
`TestACountThatWouldGoBelowZeroIsMadeAgain`, all seen to fail without the fix; `TestTakedownsAgainstModel`. The three cases pass. A node that the real 0.4.0 had
holed fetched the file again when it was upgraded.

**Cost** Every server reads all its manifests at each takedown, in the background: 3 s with 2 million files. The catalog and the checkpoint have new fields.

**What failed, and wrong guesses** The first fix recounted the whole store for every order. It [stalled publishing](new-takedown-stalls-publishing.md), and
worse.

**For the changelog** A file that was published again after a lifted takedown could be lost. Servers that ever took a file down check their stores at the first start, and fetch what they lack. If you have used `takedown`, run this release's `slipway verify` on a copy of an origin node's folder before upgrading.
If no origin node has a file, publish it again or take it down first: versions that lack it are no longer offered, and publishing waits for it.
