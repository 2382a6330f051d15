# A pacman database in a rare compression is unread

State: fixed, but for lrzip

**Found by** the model that wrote 0.8.0's guard, which filed it as a limit.

**How it showed.** `repo-add` also writes lzip, lzop, compress and lrzip. Such a database landed whatever it named, and guarded no package. In place of a database that had been read, even a sound one was refused.

**Cause.** There was no decoder for them.

**Fix.** The first three are read, for pacman only: apt fetches none of them, so its lists in those forms are treated as before.

**Test.** `TestADatabaseIsReadInTheCompressionsThatOnlyPacmanHas`, on files from the real programs. Each decoder also gave back 28 MB of source, noise and a binary, at several levels.

**What failed.** The output of `compress -b 9` is decoded wrongly. That wasn't traced, since `repo-add` never asks for it.

**What remains.** lrzip is a container for five other compressors, zpaq among them, behind a pass of long-range matches. It wasn't built, and `TestKnownADatabaseInLrzipNamesNoMissingPackage` shows that.

**Cost.** About 400 lines.
