# A staged job's rerun was called another change after a recovery

State: fixed

**Found by** a model that ran random stages, reverts, reruns and recoveries against a model.

**How it showed.** A builder's unchanged rerun exited 2, and was told to give a new id, which would have staged a reverted package again.

**Cause.** A revision kept the digest of its request only if a job's key had sent it. After a recovery from a backup, nothing else has that.

**Fix.** Every named request's revision keeps it, from cluster version 9 on.

**Test.** `TestALastingKeysRequestThatOnlyItsRevisionTellsOfKeepsItsDigest`. The case passes both ways.

**Cost.** About 30 bytes for each such revision in a snapshot. Revisions that 0.8.0 stored have none.
