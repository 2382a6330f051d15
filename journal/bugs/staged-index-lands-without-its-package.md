# A staged index lands without its package

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed.** A working copy that was staged with `--check`, or landed with `--overwrite`, landed its index after a version had deleted a package that it names.

**Cause.** Both comparisons were made only when the revision was added.

**Fix.** The revision keeps the folder's node, and the landing compares the head with that. See [the design](../slow-publish.md#conditions).

**Test.** `TestAStagedCheckHoldsUntilItsLanding`, `TestALandingsOverwriteMixesNoWorkingCopyWithAnotherSet`.

**Cost.** Once that node has expired, even a change to an excluded path makes the user stage again.
