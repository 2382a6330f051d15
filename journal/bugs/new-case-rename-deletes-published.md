# A change of case deletes published files through a disk that ignores case

State: fixed

**Found by** a model that tested this round's code independently, on exFAT. 0.4.0 has it too.

**How it showed** Someone renamed `Pkg` to `pkg`. A checkout on such a disk left neither, and that copy's next publish deleted `pkg`. Both exited 0. A local change of case was
published as a copy, and a new `pkg/b` beside `Pkg/a` was merged into it.

**Cause** A scan asked the disk for `pkg`, and took its answer for `Pkg`.

**Fix** A folder holds a name only as its listing spells it. A scan tries one name of each folder in another case, and reads the listing only if the disk answers for that too.
A checkout refuses to make a name that the disk would take for another. A publish refuses to delete a name if its twin is recorded too, since the disk could never show both.

**Test** `TestAChangeOfCaseIsCheckedOutAndPublishedOnADiskThatIgnoresIt`, `TestACheckoutMergesNoFoldersThatDifferOnlyInCase` and
`TestAPublishDeletesNoNameThatTheDiskTakesForAnotherRecordedOne`, each seen to fail without the fix, and `TestAnOrdinaryDiskHoldsNamesThatDifferOnlyInCase`. The tester's script
passes. None has been run on macOS.

**Cost** Two more system calls for each folder scanned. On a disk that ignores case, a second listing of each, held while the folder is open.

**What failed** Asking for the name first, and checking its spelling afterwards, made FUSE go on answering for `pkg` after `Pkg` was removed, so the download failed. And at first every
refusal came after the removals, as a tester saw.

**For the changelog** On a disk that ignores case, as macOS's does by default, checking out a change of case made the next publish delete those files. If such a copy has
published since a rename of that kind, look for them in the head.
