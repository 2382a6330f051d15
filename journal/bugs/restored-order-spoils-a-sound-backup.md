# A restored order spoiled a sound backup

State: fixed

**Found by** the model that tested the fixes to takedowns, keys and recovery.

**How it showed.** `recover` called a backup from before the file's return damaged, and its advice cost every older version.

**Cause.** [The same unreleased fix](republished-file-takes-every-mirror-down.md).

**Fix.** A version is whole without a restored file. `recover` fetches it if any source has it.

**Test.** `TestAVersionStaysWholeUntilARestoredFileHasArrived`.

**Cost.** None.
