# A rerun deleted a restored suite again after a recovery

State: fixed

**Found by** a model that read [the last fix to reruns after a recovery](recovery-forgets-which-jobs-were-reverted.md#deletions-rebuilt-files-and-lost-versions).

**How it showed.** A job deleted `dists/old`, which was reverted. After a recovery from a mirror, its rerun deleted the suite again. So it went for `geoip.db` and `SHA256SUMS`.

**Cause.** Indexes were exempt from that guard, since all publishers must rewrite them. None must delete them.

**Fix.** Only their rewriting is exempt, and that of a `*.db` only [beside pacman's archive](pacmans-database-is-refused-after-a-recovery.md).

**Test.** `TestADeletionThatOnlyAMirrorKnowsOfUndoesNoRevertWhenItIsRunAgain`. It and the case failed before.

**Cost.** None.
