# A rerun that queues behind its revert undoes it

State: fixed

**Found by** a model that tested the core under load.

**How it showed.** A revert and a rerun with no id started together, and about one time in nine both made a version.

**Cause.** The rerun was judged on the tip, which had the revert, but the guard read the applied state, which didn't yet.

**Fix.** A request whose digest has landed before waits for the tip to commit, and is then checked. A second check in the state would need the request's paths in the log.

**Test.** `TestARerunThatQueuesBehindItsRevertDoesNotUndoIt`.

**Cost.** Such a request holds its turn for one more commit.
