# 44. After `recover`, stock tools keep the index of a lost version

State: partly fixed (apt's `Date`, and other files that only a version which nobody has replaced)

**Found by** a model's independent test of 0.4.0.

**How it showed** `pacman -Sy` got 304 for the index, and then 404 for the packages that it named.

**Cause** The recovered version kept its old stamps.

**Fix** It gives a new stamp to the indexes of apt, dnf, pacman and apk, by name, and to each file that a kept version replaced (`origin/restamp.go`). Files
that have been taken down keep theirs. It also reads the versions that it gives up, as with `--up-to` or after a fork, from its disk or any server, and restamps what they replaced (`origin/givenup.go`).
Without that, `wget -N` kept a thief's file.

**What remains** apt ignores a `Release` with an earlier `Date`, and only the repository's own signing key can mend that. Nobody knows which other files a
version replaced that no server has. A new stamp on all would cover them, but each slow mirror would have to fetch every manifest before it could leave a lost or stolen
version, and each `wget -N` copy the whole tree. That was judged the greater harm. A recovery that keeps damaged files can seal no new tree, and restamps nothing.

**Test** `TestRecoveryGivesLaterTimesToTheFilesThatGetReplaced`, `TestRecoveryGivesLaterTimesToWhatTheVersionsThatItGivesUpReplaced` and
`TestRecoveryRestampsAFolderThatAVersionWhichItGivesUpMadeALink`. Seen to fail with the fix taken out. The case recover-leaves-stock-index passes with pacman.
`TestAFileThatOnlyALostVersionReplacedGetsALaterTime` is an expected failure.

**Cost** `recover` walks the tree once more, and spends up to five minutes on the listings of versions that it gives up. The new version's tree is no longer the old one's, so mirrors fetch a few manifests, and a `--base` from before
conflicts on those files.

**What failed, and wrong guesses** A new stamp on every file was tried, and taken out again. The expected failure then passes, but every unchanged file answers 200 where it gave 304, which two other tests forbid.
No backup can show that it lost nothing, so every recovery from one would pay that. A tool that goes by time alone keeps the lost version's file until that path is published again.

**For the changelog** `recover` gives a new time to indexes, and to the files that `--up-to` takes back, so that stock tools fetch them again. If versions were lost, sign and publish apt's `Release` again.
