# A narrow key's staged copy takes a replaced file

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed.** A key for `stable` staged a copy from `testing` with an old base, and promoted a package that had been replaced.

**Cause.** Sources outside the grant were skipped, [so that a refusal would tell nothing of the stage](refusal-names-embargoed-paths.md).

**Fix.** Those are compared with the head, which is public.

**Test.** `TestANarrowKeysStagedCopyTakesNoReplacedFile`.

**Cost.** A second diff for such a key.
