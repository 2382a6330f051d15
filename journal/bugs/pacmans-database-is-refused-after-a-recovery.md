# pacman's database was refused after a recovery

State: fixed

**Found by** a model that read [the fix to its own find](rerun-deletes-a-restored-suite-again-after-a-recovery.md). That had caused it, and no release has it.

**How it showed.** Where `core.db` is a copy and no symlink, every job was refused after a recovery until one gave `--allow-undo`.

**Cause.** No `*.db` counted as an index any more.

**Fix.** One does if `repo-add`'s archive is beside it.

**Test.** `TestARevertThatCameInABurstIsHeldAgainstARerunAfterARecovery`. It and the case failed before.

**Cost.** None.
