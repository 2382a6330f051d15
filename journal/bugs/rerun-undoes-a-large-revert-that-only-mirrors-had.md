# A rerun undoes a large revert that only mirrors had

State: fixed

**Found by** a model that read [the fix to its earlier find](recovery-calls-a-version-reverted-that-never-was.md), which had caused it.

**How it showed.** A job was in the backup, and a revert of over 100 of its paths only on a mirror. Its rerun deleted the files again, or brought rebuilt ones.

**Cause.** That fix stopped counting such a revert at all, since the checkpoint doesn't list its paths.

**Fix.** It counts for each path in which its tree differs from the one before, and for every path if either has gone.

**Test.** `TestARecoveryHoldsALargeRevertAgainstItsOwnJobAlone`. The case passes in both forms.

**Cost.** Without those trees, any earlier request that is repeated needs `--allow-undo` to change something.
