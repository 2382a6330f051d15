# A repeated `--id` leaves no record

State: fixed

**Found by** a model that tested this round's code independently.

**How it showed** After the rerun, the tree went to the root. On a second working copy, a change that had been reverted was sent again.

**Cause** The record took nothing from a request whose id had landed.

**Fix** It takes the edits that the id's version holds. If that has expired, those that the head lacks become conflicts.

**Test** `TestASecondCopyRecordsWhatItsIDHasPublished`. Seen to fail without the fix. The tester's two scripts pass.

**Cost** A comparison of the record with that version.

**For the changelog** A working copy now records what a repeated `--id` had already published.
