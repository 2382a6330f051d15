# A conda shard names a missing package

State: fixed

**Found by** the model that wrote 0.8.0's guard, which filed it as a limit.

**How it showed.** conda, mamba and pixi ask first for `repodata_shards.msgpack.zst`, which has the hash of a shard for each package. A version could lack a shard, or a package that one names, and still land. `check-indexes` passed it too.

**Cause.** Neither level was read. Since [the check was rewritten](../index-check.md), the list had only to change with `repodata.json`.

**Fix.** The list is an index whose files are the shards. Its check goes on to each shard that its last version lacked, and to all of them if the publish deletes or replaces a package, or changes a symlink.

| Option | Verdict |
|---|---|
| Take each `*.msgpack.zst` for an index | conda-index leaves old shards in place, and no client reads those. |
| Put the shards in the catalog, as `repomd.xml`'s lists are | Each change of the list would work tens of thousands out again. |
| One list of all the shards' packages, kept under the list's hash | It would depend on which shards the tree had when it was first read. |
| **Judge the shards from the list's own check** | Chosen. Nothing new is remembered. |

**Test.** `TestCondasShardsKeepWhatTheyName`, `TestANewPackageReadsOnlyItsOwnShard`, and `TestTheOriginGivesTheSameVerdict`. It was also run on 3,000 packages that conda-index 0.13.0 had indexed.

**Cost.** In that run, publishes that added or deleted a package took 0.07 to 0.13 s in all. A deletion reads each shard whose summary isn't in memory, so its time grows with the channel.

**Also found.** conda-index writes `repodata_shards_from_packages.msgpack.zst`, which an immutable `*.zst` would have frozen. It now counts as an index's name.

**What remains.** The `v3` sections of a shard aren't read, nor are those of `repodata.json`.
