# A job whose stage has landed adds again after a recovery from mirrors

State: open

**Found by** a model, on the real programs.

**How it showed** `publish --stage s --id j2` landed with its stage, and was reverted. The origin was recovered from a mirror alone. Run again, the job staged its file once more, and exited 0,
even in [the week in which unknown ids are refused](046-id-lands-twice-after-recover.md). The stage's next landing would undo the revert.

**Cause** A checkpoint has no ids of additions to stages, since mirrors could restore such an id but not its changes. For the same reason the guard leaves them alone: the jobs of a stage that was lost must be able to run again.

**Why it is not fixed** A landing would have to put its additions' ids in the checkpoint, up to 50,000 where that keeps 10,000.

**The way round** After a recovery with no log, run again only the jobs whose stage had not landed, and read `stage show` before landing.
