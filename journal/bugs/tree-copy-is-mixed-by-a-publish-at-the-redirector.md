# A copy of a tree is mixed by a publish

State: fixed

**Found by** a model that published in the middle of each copying tool. 0.8.0 has it.

**How it showed.** A lone `wget -r` or `rclone sync` at the redirector exited 0 with packages of two versions, so that its `Packages` named files that it lacked.

**Cause.** No visit remembered a listing, so it moved as if nobody could tell. wget's downloads were moreover always the newest.

**Fix.** By a model. A request that wget found in a page, which has a `Referer`, keeps the version of the visit's listing. Each of rclone's listings counts as a read of all beneath that folder. Both keep the visit alive, as do their write-once packages.
The copy ends when its first folder is listed again. That needs 3 s of silence only if the visit has read single files, and has been stale for under a minute.

**Test.** `TestACopyThatAPublishOvertakesKeepsItsVersion` and `TestACopyHoldsNoLaterDownloadBack`, both seen to fail without the fix, and the case with each tool. `TestSyncsThatNeverRestMoveAfterAMinute` guards the way out.

**Cost.** A recursive wget's write-once files each wait for the peers, and get 503 from a redirector that is cut off. A copy that follows another command within two minutes can be stale. `wget -r A B` [can still be mixed](wget-copy-of-two-folders-is-mixed.md).
A copy can still be mixed if it is silent for two minutes, as over one large file at a mirror, or stale for 30. lftp sends no `Referer`, and is as before.
