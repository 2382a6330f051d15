# An old id is said to differ

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** An identical rerun of a job that had landed under 0.6.0, and whose version had expired, was told that its content differs.

**Cause.** 0.6.0 kept no digest, and one message served for "differs" and for "can't be compared".

**Fix.** The message says only what is known. The exit stays 10, and the page on upgrading says so: nothing is left to compare with, and 0 would claim that the content is saved.

**Test.** `reused_id.txt` checks the words. The tester's script passes.

**Cost.** None.
