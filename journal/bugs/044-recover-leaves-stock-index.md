# 44. After `recover`, stock tools keep the index of a lost version

State: fixed; apt with a plain URL [now gets an error](plain-apt-keeps-a-lost-release.md)

**Found by** a model's independent test of 0.4.0.

**How it showed** `pacman -Sy` got 304 for the index, and then 404 for the packages that it named.

**Cause** The recovered version kept its old stamps.

**Fix** It gives a new stamp to the indexes of apt, dnf, pacman and apk, by name, and to each file that a kept version replaced (`origin/restamp.go`). Files
that have been taken down keep theirs. It also reads the versions that it gives up, as with `--up-to` or after a fork, from its disk or any server, and restamps what they replaced (`origin/givenup.go`).
Without that, `wget -N` kept a thief's file.

apt also ignores a `Release` with an earlier `Date`. So the recipe's script deletes the one that apt has, once, if the pin moves past a recovery to an earlier one. Only the root key can open such a range, so nobody else can lift apt's guard.

**What remains** With a plain URL, no fix is possible. apt compares two dates that are both under the repository's own signature, whose key Slipway doesn't have. A server can only give the earlier
`Release`, which apt ignores, or the lost one, whose packages are gone. Nobody knows which other files a
version replaced that no server has. A new stamp on all would cover them, but each slow mirror would have to fetch every manifest before it could leave a lost or stolen
version, and each `wget -N` copy the whole tree. That was judged the greater harm. A recovery that keeps damaged files can seal no new tree, and restamps nothing.

**Test** `TestRecoveryGivesLaterTimesToTheFilesThatGetReplaced`, `TestRecoveryGivesLaterTimesToWhatTheVersionsThatItGivesUpReplaced` and
`TestRecoveryRestampsAFolderThatAVersionWhichItGivesUpMadeALink`. `TestAptLeavesTheReleaseOfAVersionThatARecoveryGaveUp` runs the real apt. Seen to fail with the fix taken out. The case recover-leaves-stock-index passes with pacman.
`TestAFileThatOnlyALostVersionReplacedGetsALaterTime` is an expected failure.

**Cost** `recover` walks the tree once more, and spends up to five minutes on the listings of versions that it gives up. The new version's tree is no longer the old one's, so mirrors fetch a few manifests, and a `--base` from before
conflicts on those files.

**What failed, and wrong guesses** The script at first deleted apt's `Release` after any recovery. A model's independent test showed that a failed update then left the source unauthenticated
(`TestAptKeepsAReleaseThatARecoveryHasKept`), and then that it misread the names of suites with `~` or `+`. A new stamp on every file was tried, and taken out again. The expected failure then passes, but every unchanged file answers 200 where it gave 304, which two other tests forbid.
No backup can show that it lost nothing, so every recovery from one would pay that. A tool that goes by time alone keeps the lost version's file until that path is published again.

**For the changelog** `recover` gives a new time to indexes, and to the files that `--up-to` takes back, so that stock tools fetch them again. apt's script drops a lost version's `Release`: install it again. For apt with a plain URL, sign and publish `Release` again if versions were lost.

**After 0.5.0** HTTP sends `Last-Modified` as no earlier than the recovery that began the version's epoch, whose time is in the checkpoint. That covers the files that nobody knows were replaced, and changes no manifest,
so the restamping, its list of index names and the reading of given-up versions are deleted. The price that was feared above is now paid: a `wget -N` copy fetches everything once after a recovery. A wrong file with exit 0 is worse.
A mirror on 0.5.0 sends the old times. `TestNoFileIsOlderThanTheRecoveryBeforeIt` was seen to fail without it.
