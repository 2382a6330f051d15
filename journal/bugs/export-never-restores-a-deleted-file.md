# An export's scrub passed over a deleted file

State: fixed

**Found by** a model that tested clients and connectors, as a lead.

**How it showed.** The tree in service lacked the file, and nothing said so.

**Cause.** The scrub took any absent file for one that an update had removed.

**Fix.** By a model. The log decides. The file is fetched into each tree that should have it. One whose folder has gone is only reported.

**Test.** `TestAFollowerRestoresDeletedFiles`, seen to fail without the fix.

**Cost.** None.
