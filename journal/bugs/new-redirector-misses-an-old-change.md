# A new redirector misses a change that is older than every retained version

State: fixed

**Found by** the project's own manual.

**How it showed.** A download that was begun before the change, and so over 48 hours ago, is resumed blindly through a redirector that never gave the old content. The file is spliced.

**Cause.** The request doesn't say what it began with, and no version or record that the redirector can read has the old content.

**Fix.** By a model. A redirector compares each version that it offers with the last, and records each matching file or symlink that was replaced or deleted, though nobody asked for it.
For a changed symlink to a folder, it compares the two folders and records the paths through that link. A resume also goes by the record of the file's real path.
That misses a repointed link in a chain of several, since symlinks can give a file endless paths, and a replaced target that `--path` doesn't match.

The rest is open. To a new redirector, a file that was added long ago and one that was replaced then are the same bytes in every retained version. Refusing every file whose arrival it didn't see was weighed, and would stop `curl -C -` for an image that nobody fetched in its first 48 hours. Refusing unless the search reaches version 1 would end every `curl -C -` in any repository older than its retention, which [was found to be a bug](redirector-refuses-resumes-with-origin-down.md) when it happened by mistake. The origin's permanent record knows, but needs a key, and the redirector must work with none and with the origin down. A bit in each manifest entry would do, at the price of a new format.

**Test.** `TestAChangeIsRememberedThoughNobodyAskedHere` and `TestAChangeBehindASymlinkIsRememberedThoughNobodyAskedHere`, both seen to fail without the fix. `TestKnownANewRedirectorRefusesAResumeAcrossAnExpiredChange`, expected to fail.

**Cost.** A diff for each version, and a small file for each matching path that is replaced. A new symlink to a path that has ever changed can't be resumed blindly either.

**Since 0.8.0** the redirector keeps no record of changes, and no URL has `?no-resume`. [Only write-once paths are resumed blindly](../immutable.md), and `TestANewRedirectorRefusesAResumeAcrossAnExpiredChange` replaces the tests above.
