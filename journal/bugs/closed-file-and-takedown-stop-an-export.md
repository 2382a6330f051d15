# A closed file and a takedown stopped an export

State: fixed

**Found by** a model that tested the clients.

**How it showed.** An export that wasn't root's had closed a damaged file. After a takedown at that path, every update failed with "permission denied".

**Cause.** To obey the order, the export hashed each file of that size at that path, and it couldn't open this one.

**Fix.** The withdrawn file is [removed unread](export-keeps-a-damaged-taken-down-file.md). Any other closed file there is passed over, since no reader can open it.

**Test.** `TestAClosedFileHoldsUpNoTakedownInAnExport`, seen to fail without the second part. The tester's script passes.

**Cost.** None.
