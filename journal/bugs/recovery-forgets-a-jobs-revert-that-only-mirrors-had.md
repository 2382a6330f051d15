# A recovery forgets a job's revert that only mirrors had

State: fixed, if a log or backup has the job

**Found by** a model that read [the fix to its earlier find](recovery-forgets-which-jobs-were-reverted.md).

**How it showed.** A job was in the backup, and its revert only on a mirror. After the recovery its rerun brought the reverted package back.

**Cause.** Only a log or backup says which version a revert has undone.

**Fix.** A request from before a recovery also counts as reverted at each path that the checkpoint says was reverted between it and the recovery. That is looked up when a rerun comes, so it covers reverts that turn up late.

**Test.** `TestAJobThatIsRunAgainAfterARecoveryUndoesNoRevert`. The case passes in both forms.

**Cost.** Such a rerun is also refused if it was another version's change of that path that was reverted. `--allow-undo` overrides that.
