# A job with other prefixes forgets its id

State: fixed

**Found by** a model that tested this release's fixes, before any release had it.

**How it showed.** A job was run again under its own name, with a wider key. It landed twice.

**Cause.** [The first fix](retried-job-with-its-own-key-undoes-a-revert.md) kept new ids only under the maker and the prefixes.

**Fix.** They are kept under the job's name too, and the prefixes no longer count.

**Test.** `TestAJobIsKnownAgainByItsIDAndItsPaths`. The case failed before, and passes.

**Cost.** A second record for each.
