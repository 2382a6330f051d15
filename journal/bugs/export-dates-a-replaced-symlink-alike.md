# An export dates a replaced symlink alike

State: fixed

**Found by** a model that tested the fixes of 0.7.0.

**How it showed.** One publish added a second symlink to a file, and the next, under the same stamp, replaced the first. That path gave two contents with one time in an export or a mount, so `rsync -aL` exited 0 with a mix.

**Cause.** There a new symlink raises its file's time, and so that of the file's other symlinks. The origin didn't count those when it shared a stamp.

**Fix.** By a model. A version takes the next stamp if it changes a way to content that a symlink of the head's stamp leads to.

**Test.** Two rows of `TestVersionsShareAStampUnlessAReaderCouldMissAChange`, seen to fail without the fix. The tester's script passes.

**Cost.** Such a version is dated a second later.
