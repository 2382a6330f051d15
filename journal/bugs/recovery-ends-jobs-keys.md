# A recovery ends jobs' keys, and may forget which stages were open

State: open

**Found by** a model that read [the design of jobs' keys](../job-keys.md).

**How it showed.** After a recovery every running job must get a new key. After one from mirrors alone, each open name is an embargo again. Nothing is lost or disclosed.

**Cause.** Neither is in the checkpoint.

**Fix.** Not built. A maker may have 40 MiB of jobs' keys, and the checkpoint has 3 MiB for all grants. Keeping those of a log or backup would have the admin resume thousands of keys whose revocations may be lost.
Names in the checkpoint would be public, even as hashes, since they are easy to guess. A job that starts again under a new key [is now known by its id](retried-job-with-its-own-key-undoes-a-revert.md).

**Test.** `TestKnownAJobsKeyOutlastsARecovery`.

**Cost.** None.
