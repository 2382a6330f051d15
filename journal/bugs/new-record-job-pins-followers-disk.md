# A follower frees nothing while the record is archived often

State: fixed

**Found by** a model's check of a record of clients' requests. It was never released.

**How it showed** With a retention of 4 s and a 2 MB file replaced twice a second, a follower grew to 207 MiB in 70 s, while the leader stayed at 15.

**Cause** Every segment of the record is prefetched under one job's name. The entry dropped that job only if it still had to fetch. The next segment renewed the job before it idled out,
so it kept its first lease, and with it everything stored since.

**Fix** The entry always drops the job, once the tree is pinned.

**Test** `TestAFollowerFreesVersionsWhileTheRecordIsArchived`, seen to fail without the fix. The tester's script passes.

**Cost** None.

**For the changelog** Nothing.
