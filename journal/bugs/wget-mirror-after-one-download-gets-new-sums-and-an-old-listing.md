# After one download, `wget -m` gets new sums and an old listing

State: fixed, and in no release

**Found by** a model that read [an earlier fix](wget-script-that-lists-twice-is-mixed.md), which had caused it.

**How it showed.** wget had fetched a README. A second `wget -m` then exited 0 with sums that listed a file which it lacked.

**Cause.** Only a listing that began a visit could end it. So the listing was of the stale version, and the sums then moved the visit.

**Fix.** [A copy keeps its listing's version](tree-copy-is-mixed-by-a-publish-at-the-redirector.md), which had landed before this was reported.

**Test.** `TestACopyThatFollowsADownloadListsWhatItsSumsDo`, and the case.

**Cost.** That second copy is whole but stale. The third is fresh.
