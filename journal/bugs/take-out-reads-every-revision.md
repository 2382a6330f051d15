# A take-out reads every revision

State: partly fixed (additions no longer wait for the take-out of a file)

**Found by** a model that ran [a stage at the limit](../crossing-push-and-uploads.md#a-stage-at-the-limit).

**How it showed.** At 200,000 revisions, on shared cores, `stage remove` took 87 s. Additions wait while the preview is made again.

**Cause.** Nothing indexes the revisions by path or key. So `stage remove` reads them all, and so does the next addition if the head's file must show again, or after `stage drop --revoked`.

**Fix.** Only in part: that reading [makes a fifth of the garbage](../many-revisions.md#what-remains), and [a folder's take-out](stage-remove-of-a-folder-reads-the-head.md) no longer lists the head.
Putting the head's entry back into the old preview was weighed. Its folders would need the head's stamps too, which [went wrong once before](carried-preview-keeps-the-stages-stamp.md). An index was not tried.

**A second fix** built that. The preview gets the head's entry back where a staged file is taken out, and then, from the bottom up, each folder that has become the same as the head's, with its stamp.

**Test.** `TestATakeOutMakesNoAdditionReadEveryRevision`, which was the expected failure. `TestAPreviewAfterATakeOutIsAsOneMadeAfresh` compares every entry and stamp over 600 random stages.
It failed at first on four of them: the take-out of a new file had always left its folder a later stamp than a fresh preview has. Those now go the same way.

**Cost.** A few nodes written for each take-out.

**What remains.** `stage remove` itself reads every revision, though without the stage's lock. Additions still wait after the take-out of a deletion, of a folder that the head has, or of over 10,000 files; after `stage drop --revoked`; and after a fix that deletes a folder which the stage names.
An index by path would not end that wait: reading 50,000 revisions takes 0.55 s of the 3 s, and the rest is presumably laying them over the head.
`TestKnownNoTakeOutOfADeletionMakesAnAdditionReadEveryRevision` counts 226 reads for 100 revisions.
