# A revert over a takedown said that the upload was lost

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed.** A `revert --to` of some hundred paths that would restore a taken-down file mostly exits 6, "the origin lost the upload 10 times", instead of 9.

**Cause.** The check of hashes met the erased file and cancelled the rules. The second judging found the refusal, but its caller dropped it.

**Fix.** `runNew` lets that refusal win, whichever step found it.

**Test.** `TestALargeRestoreOfATakenDownFileSaysSo`.

**Cost.** None.
