# micromamba mixes a sharded channel

State: fixed

**Found by** a model that compared the redirector with what the real tools send.

**How it showed.** It installed a package from a day-old sharded index beside one from the new `repodata.json`, and exited 0.

**Cause.** It keeps `repodata_shards.msgpack.zst` for a day, in spite of `no-cache`.

**Fix.** By a model. At a URL with no version, mamba gets 404 for that file if a plain index is beside it. It then reads the plain one, which it does ask about again.

**Test.** `TestMambaGetsNoShardedIndexWhereThereIsAPlainOne`, seen to fail without the fix.

**Cost.** mamba downloads whole indexes. A channel that has only shards is as before, and so is a client until the shards that it has expire.
