# An export dates two indexes alike after a recovery

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** After a recovery and a burst of publishes, `rsync -a` from an export exited 0 with the old index beside new packages.

**Cause.** The export's first run in the new epoch dated lists with the head's stamp. The origin didn't know that the path had used that stamp, and gave it to the path's next change.

**Fix.** By a model. They get the recovery's time, as over HTTP. If no server says when that was, an export or a mount takes the second before the version's stamp, unless it is the recovery's own version.

**Test.** `TestARecoveryDatesNoListWithALaterVersionsStamp`, seen to fail without the fix. The tester's script passes. The mount's use of it has no test of its own.

**Cost.** None.
