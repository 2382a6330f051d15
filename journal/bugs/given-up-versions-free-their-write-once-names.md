# Versions that a recovery lacks free their write-once names

State: fixed, wherever a server in reach knows the names; no fix is possible before that

**Found by** a fault run, which saw names take other bytes after [a lossy recovery](../warrants.md#what-lost-versions-had-fixed). A model found this part by reading what `recover` keeps.

**How it showed.** After `recover --up-to`, a write-once file of a version that was given up could be published with other bytes.

**Cause.** A checkpoint has only the names that were deleted. The others came back with a returned stage, and after `--up-to` or a fork none returns.

**Fix.** `recover` reads the manifests of the versions that it leaves out, which is often possible where some file is lost, and gives their write-once files tombstones. With `--stolen` it reads only the log's own.
The manual now has old nodes and missed mirrors started before the publishers are resumed, so that their names and dates are in force first.

**Test.** `TestTheWriteOnceNamesOfVersionsThatAreGivenUpStayTaken` failed before.

**Cost.** Up to a minute of `recover`, if slow servers have those manifests. A package that was lost with such a version must be published with the same bytes, or under a new name.

## Why the rest can't be fixed

**Until a server that has a lost version is heard,** the origin has the same bytes as one whose history never had that version. There the name is free and the date is right, and the publish must succeed. `TestWhatLostVersionsHadFixedAboutPathsReturns` has such a name, `reused.deb`, and `TestKnownAWriteOnceNameThatNobodyInReachKnowsStaysTaken` is the expected failure.
To hold those publishes until the admin agrees is what the suspension of keys already does, and the admin knows no more.

**After a week, a rotation or `--stolen`,** a true late checkpoint has the same signature as one that a thief made that day. To heed one is to heed both, and the manual promises that [the retired key's say](lost-disks-key-erases-a-file-after-recover.md) ends then. The versions still come back as a stage, and landing that is the admin's word for their names and dates.

A ring of the latest write-once names in the checkpoint would also cover a version of which only that survives. It was not built: it adds 60 bytes for each package to what every mirror is sent, and the checkpoint's budgets leave no room. Nor would it end the bug, since the first argument holds wherever that checkpoint is lost too.
