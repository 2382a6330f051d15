# A pattern freezes a later conda channel

State: fixed

**Found by** a model that compared the lists of index names with what the real tools write.

**How it showed.** After `immutable add '*.zst'`, a channel could never have a new `repodata_shards.msgpack.zst`. `*.tar.gz` did the same to `APKINDEX.tar.gz`.

**Cause.** The list of names that no pattern binds lacked some that the redirector's had.

**Fix.** By a model. Both use `filename.KindOf`. Every name that was unbound stays so.

**Test.** `TestFilesAreToldApartByName`, and `TestEveryIndexThatIsParsedIsRewrittenAndSoIsItsSignature`.

**Cost.** A few names that a pattern did bind are now free to change: those two, `repodata_from_packages.json`, `run_exports.json`, `channeldata.json`, `repodata.jlap`, and any in `repodata/` without a hash. A 0.8.0 redirector still takes them for write-once.
