# A recovery of a long history forgets the newest job's revert

State: fixed

**Found by** a model that read the fixes to reruns.

**How it showed.** With 20,000 earlier requests that had no `--id`, a named job's rerun undid a revert that was 20 requests old and in the backup.

**Cause.** The backup's requests were added after the checkpoint's ids, and pushed those out, newer though they were.

**Fix.** Both are added in the order of their versions. The log's own keep their order, which the ids of requests rely on.

**Test.** `TestAFullListOfDigestsPushesOutNoNewerJob`

**Cost.** None.
