# An apt proxy gets translations of another version

State: fixed

**Found by** a model that compared the redirector with what the real tools send.

**How it showed.** Through apt-cacher-ng, `Translation-en.gz` came from a later version than `InRelease`, and apt failed.

**Cause.** The redirector's list of indexes lacked names that the origin's had, and any other file of an unknown client came from the newest version.

**Fix.** By a model. `filename.KindOf` is the one table, for the redirector, plain URLs, exports and patterns. What it doesn't know comes from the visit too.

**Test.** `TestAnUnknownClientHasOneVersionOfEveryFileThroughALongSilence`, seen to fail without the fix, and `TestFilesAreToldApartByName`.

**Cost.** An unknown client that has read a changed file is stale in every other, until its visit moves.
