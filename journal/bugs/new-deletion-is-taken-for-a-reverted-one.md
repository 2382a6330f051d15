# A working copy's new deletion is taken for a reverted one

State: open; it has no test of its own yet

**Found by** `TestCommands/faults`, seed 2, in one of two runs of all the checks on one commit. A model read the history.

**How it showed.** One editor deleted a file in version 4. Thirteen seconds later another, with the same key, deleted that path again, when it had other content.
That exited 1: "this key published these very changes as version 4, which was reverted". The lab's retries got the same answer for a minute. Nothing was lost.

**Cause, by reading.** `checkNew` knows a request with no id by its digest, and a deletion's digest seems not to say which content it deletes.

**To try.** Put the deleted content in a working copy's digest, since its base shows that its author has seen the revert. Giving the lab's deletions `--allow-undo` would only hide it.
