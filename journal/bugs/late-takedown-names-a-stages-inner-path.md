# A late takedown was recorded under a stage's inner path

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** `log --all` named `content/000000000001/...`, so the admin couldn't tell which path to take down again.

**Cause.** The path came from a search of the store's trees, in which a stage's files have only numbers.

**Fix.** The open stages' changes are searched for it first.

**Test.** `TestALateTakedownOfAStagedFileIsRecordedUnderItsPath`, seen to fail without the fix.

**Cost.** Such an order reads each open stage once.
