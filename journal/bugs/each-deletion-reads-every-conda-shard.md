# Each deletion read every conda shard

State: fixed

**Found by** a model that tried the check of shards at conda-forge's size.

**How it showed.** Deleting one package beside 25,000 shards took 2 s of CPU each time, and 17 s beside two builders.

**Cause.** The shards' summaries didn't fit their cache, so each was unpacked again.

**Fix.** The steps of each shard's paths have a cache of their own, by the shard's record in the list. Only a shard that is already published enters it, since a new file's hash may be unchecked. The case now takes 70 ms, and 30 ms beside the builders.

**Test.** `TestADeletionReadsNoShardThatHasBeenSeenToLackIt`.

**Cost.** Up to 32 MiB. The first deletion after a start or an import still takes 2 s.

**What failed.** With the file's object as the key, each shard had still to be looked up, which took 260 to 520 ms.
