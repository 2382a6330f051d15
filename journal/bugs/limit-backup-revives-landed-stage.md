# A backup's stage lands twice, and undoes a revert

State: open

**Found by** a model, on the real programs.

**How it showed** A backup had the stage `s@3`. Then `s@1` landed and was reverted, and the origin's disk was lost. `recover` took the versions from two mirrors and the stage from the backup.
The job's `--id` was known, and its second run staged nothing. But the stage had revision 1 again, and landing that brought the reverted file back, with exit 0.

**Cause** Neither a root nor a checkpoint says which stage a version landed, since those are public and a stage's name may not be. A checkpoint has a landed addition's revision only if that had an `--id`, and not its stage.

**Why it is not fixed** The checkpoint would need each stage's last landed and dropped revisions, under a digest of its name.

**The way round** Read `stage show` before landing such a stage. `recover` now says so; the test is `TestARecoverySaysThatABackupsStageMayHaveLanded`.
