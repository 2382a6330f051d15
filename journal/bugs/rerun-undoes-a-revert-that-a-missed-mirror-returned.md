# A rerun undoes a revert that a missed mirror returned

State: fixed

**Found by** a model that read the fixes to reruns.

**How it showed.** A missed mirror brought a revert back, after something else had been published. The reverted job's rerun then landed.

**Cause.** The leader listed such reverts once in a term, at its first publish.

**Fix.** It lists them again whenever the checkpoint has gained one.

**Test.** `TestAJobFromBeforeARecoveryUndoesNoLaterRevert` publishes before its revert, and so needs the same. The case passes.

**Cost.** None.
