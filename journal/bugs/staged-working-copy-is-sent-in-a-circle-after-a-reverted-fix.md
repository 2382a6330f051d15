# A staged working copy is sent in a circle after a reverted fix

State: fixed

**Found by** a model that read the fixes to landings.

**How it showed.** A fix to a staged path was reverted. The refusal's advice, to check out and stage again, led to the same refusal.

**Cause.** A working copy knows only content, so it can't accept an entry that has changed there and back.

**Fix.** The refusal and the manual now begin with `stage remove`, which works. Sending the version of the last checkout was weighed: a checkout keeps local changes, so the next job would send the reverted change again, and be taken to have accepted it.

**Test.** `staged_working_copy_reverted.txt` follows the new advice. The case follows the old, and still fails.

**Cost.** None.
