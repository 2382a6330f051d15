# A take-out reads every revision

State: open

**Found by** a model that ran [a stage at the limit](../crossing-push-and-uploads.md#a-stage-at-the-limit).

**How it showed.** At 200,000 revisions, on shared cores, `stage remove` took 87 s. Additions wait while the preview is made again.

**Cause.** Nothing indexes the revisions by path or key. So `stage remove` reads them all, and so does the next addition if the head's file must show again, or after `stage drop --revoked`.

**Fix.** Only in part: that reading [makes a fifth of the garbage](../many-revisions.md#what-remains), and [a folder's take-out](stage-remove-of-a-folder-reads-the-head.md) no longer lists the head.
Putting the head's entry back into the old preview was weighed. Its folders would need the head's stamps too, which [went wrong once before](carried-preview-keeps-the-stages-stamp.md). An index was not tried.

**Test.** `TestKnownATakeOutReadsOnlyItsOwnRevisions`.

**Cost.** None.
