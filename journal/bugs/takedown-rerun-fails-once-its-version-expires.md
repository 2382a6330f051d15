# A takedown's rerun fails once its version has expired

State: fixed (never released)

**Found by** a model that ran the outside check of promises, with a short retention (seed 93104).

**How it showed.** A `takedown` was killed. Each rerun exited 5, since the version that the first run had saved had expired. It said to name a version, but a script that only repeats the command never finished.

**Cause.** [The guard against erasing a mended file](repeated-takedown-erases-a-mended-file.md) compares the saved version's file with the newest, and so needed both trees.

**Fix.** With the saved version gone, the origin takes the newest file if that is taken down already, or if the audit log shows no change of its path since.

**Test.** `TestATakedownThatIsRunAgainFinishesThoughItsVersionHasExpired`, seen to fail without the fix.

**Wrong guess:** that the file's stamp would tell. A prepared stage and `--keep-times` both give a new file an old one.

**What remains.** It still exits 5 if the path has changed, leads through a symlink, or the log has a gap or a recovery since. The command can't then know which file is meant, and `--version N` ends that.
