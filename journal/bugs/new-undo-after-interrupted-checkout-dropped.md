# Undoing what an interrupted checkout did is taken for no edit

State: fixed

**Found by** a model's independent test of [an earlier fix](new-edit-after-failed-checkout-drops-change.md). 0.4.0 has it too.

**How it showed** A checkout stopped at a full disk. Its user deleted a file that it had fetched, put back one that it had removed, and published. That exited 0 with neither
change, and the next checkout deleted the second file.

**Cause** A path that held what it had before counted as a step not yet taken.

**Fix** A checkout logs each path in the state folder just before it places or removes it, with a witness that the step itself takes away: the temporary
name, or the old file's inode and change time. An entry whose witness is still there is void. A new folder is logged once it is made. A logged path that is as before, or a placed one that is gone, is
recorded as unknown, and so is a conflict for `publish` and `checkout` alike.

| Option | Why not |
|---|---|
| Refuse to publish until the checkout has finished | One that can't finish blocks the copy, and finishing still undoes the edits |
| Compare fingerprints | An added file that has been deleted has none |
| Record the finished steps on the way out | Misses a kill, and hashes all that was fetched before Ctrl-C takes effect |
| Log a step after it is taken | The first fix. It missed the steps that a kill came just after |
| Log it before, with no witness | Most kills would leave a conflict, and a checkout must resume |
| Record a logged step as taken | After a power cut the log can outlive the file, whose deletion would then be published |

**Test** `TestUndoingAnInterruptedCheckoutsStepIsAConflict`, all six parts seen to fail without the fix. So was `TestUndoingTheStepThatACheckoutWasKilledInIsAConflict`, which
kills the program in the system call. `TestACheckoutThatIsKilledJustBeforeAStepResumes` and `TestACheckoutWhoseStepFailsResumes` guard the other side.
`TestRemovingAnEmptyFolderThatAnInterruptedCheckoutMadeIsAConflict` failed until folders were logged, which another tester found.
So did `TestRestoringAFolderThatAnInterruptedCheckoutRemovedIsAConflict`, until their removal was. I had guessed that a record couldn't mark a folder as unknown, but an empty one has no entries to orphan. The tester's script passes. Checkouts of 65,000 files that were killed resumed with no conflict.

**Cost** A write for each file: about 5% of a checkout's CPU for 65,000 tiny files on tmpfs. After a power cut, a file that the log kept and the tree lost needs `--discard`.
So does one that was about to be placed at a kill, if its temporary file is deleted by hand.

**What failed** Syncing the log before each step made a checkout of 65,000 files take 14.6 s for 2.8, on a fast disk. It also only moves the doubt: the log would then keep every
step that a power cut takes from the tree, each of which looks undone, so no checkout would resume after one. That takes a sync of the tree at each step as well.

**What 0.5.0 left** A step that a power cut kept out of the log, and that its user then undid, passed for no edit. So did the making of an empty folder just before a kill.

**Fix in 0.6.0** A checkout that stops in good order syncs its log and seals it. With no seal the log may lack steps, so `publish` exits 3 until a checkout has finished, or a
`--sync` has landed. That checkout takes a file for put back if it has its old content and a new change time, and names it. A file that was deleted it fetches again: nothing
tells that from one that was never reached, no bytes are lost, and the refusal says to check one's edits afterwards.

| Option | Why not |
|---|---|
| Note the kernel's boot id, and refuse after another boot | Only Linux has it. It misses a disk that is unplugged or rolled back while the machine runs, and the empty folder |
| Refuse after every interruption | A full disk or a taken-down file would block the copy |
| Make every path that wasn't reached a conflict | No checkout would resume after a power cut |

`TestNothingIsPublishedUntilACheckoutThatLostPowerIsFinished` and `TestAFileThatIsPutBackAfterAPowerCutIsNotTakenAwayAgain` were seen to fail without it. They empty the log; no real power was cut.
The price is that SIGKILL counts as a power cut. A checkout that succeeds pays nothing.

**A second reading,** by a model that wrote none of this: that nothing can tell a deleted file from one never reached holds only for a log that isn't synced, which was a choice for speed. Left to try: sync the tree and then the log after each batch of steps. Only the last batch is then in doubt, and a checkout can refuse its missing files by name, with `--discard` as the way on.

**Fix in 0.7.0** Syncing *after* each batch would leave the last in doubt, and nearly every killed checkout would refuse to resume. So the sync comes before. A batch's files wait under their temporary names, the tree is synced, their entries are logged and synced, and only then are they renamed.
After any cut, a file that has neither name was deleted by somebody, and is a conflict.
`TestAFileThatIsDeletedAfterAPowerCutIsNotFetchedAgain` was seen to fail without it. So was the real program, killed, with its state folder's volume rolled back to what had reached the device; with no deletion it still resumes.

That costs two syncs for each 4 MiB. A checkout of 65,000 files and 300 MB took 5 to 6 s, and 6 to 7 s before, on a shared machine with a fast disk; a slow disk wasn't tried. A kill now loses up to 128 MiB of small files that had arrived, and a checkout needs that much more spare room.
Temporary files that are deleted by hand after a kill make their paths conflicts. An empty folder that is deleted after a power cut is still made again.

**Fix in 0.8.0** A new empty folder is made under a temporary name too, and announced with its batch. A folder with content needs no such name, since its files speak for it.
`TestAnEmptyFolderThatIsDeletedAfterAPowerCutIsNotMadeAgain` keeps what the log had synced, as the test for files does. The test that it replaces emptied the whole log, which no power cut can do once the log has been synced.
