# An rclone job that copies the pool first stays stale

State: fixed, and in no release

**Found by** a model that read [the fix for subfolders](rclone-sync-after-a-look-at-a-subfolder-is-mixed.md), which had caused it.

**How it showed.** `rclone copy r/pool; rclone sync r`, repeated within two minutes, stayed on its first version for up to 30.

**Cause.** The listing of `r` made the visit forget `r/pool`. It followed no pause, so it wasn't noted itself, and nothing could end the visit.

**Fix.** By a model. `r/pool` is only set aside until the copy of `r` has come to it. No copy lists it twice, so its next listing begins one again. `r` is noted too.

**Cost.** It missed [a job whose sync leaves the pool out](rclone-job-that-then-leaves-the-pool-out-stays-stale.md).

**What failed.** Noting `r` alone left every such job stale for that minute, since its listing follows no silence.

**Test.** `TestAJobThatCopiesThePoolFirstThenSyncsTheNewestVersion`, seen to fail without the fix, and the case.
