# A recovered stage replaces a file whose revert has returned

State: fixed

**Found by** a model that read [the fix to its earlier find](recovered-stage-undoes-a-returned-revert.md).

**How it showed.** A staged replacement was also published and reverted, in versions that the recovery missed. The stage landed with exit 0.

**Cause.** A revert was heeded only for a path that the head lacks. Any other was left to its stamp, which lost versions that cancel out don't change.

**Fix.** It is heeded for replacements and deletions too.

**Test.** `TestAStageReplacesNoFileWhoseRevertTheRecoveryMissed`. The case passes in both forms.

**Cost.** None.
