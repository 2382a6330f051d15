# A narrow key's symlink bans names outside its prefix

State: fixed

**Found by** a model that tested the fix of [the symlink in a folder's place](symlink-in-a-folders-place-rewrites-a-write-once-path.md). No release has it.

**How it showed.** A key held to `contrib` replaced a folder by a symlink to `pool`. A name in `pool` that had never existed was then refused for good.

**Cause.** That fix copied a tombstone to where the link leads, whatever the key covered.

**Fix.** Such a symlink is refused unless the key covers the path that would get the tombstone.

**Test.** `TestASymlinkInAFoldersPlaceLeadsNoPathToOtherBytes`.

**Cost.** None.

**What failed, and wrong guesses.** I had thought only of what the link does to its own paths. Rereading also showed that 10,000 each of tombstones, doubts and folders' marks would pass a log entry's 4 MiB, so the marks now count with the rest.
