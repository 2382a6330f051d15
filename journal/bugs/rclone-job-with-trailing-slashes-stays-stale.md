# An rclone job with trailing slashes stays stale

State: fixed, and in no release; open behind a proxy, where 0.8.0 passes

**Found by** a model that ran 29 forms of job against [the fix for a job that leaves its pool out](rclone-job-that-then-leaves-the-pool-out-stays-stale.md).

**How it showed.** `rclone copy r/pool/; rclone sync --exclude 'pool/**' r/` exited 0 with its first version, run after run. So did a job that named its folders in `--http-url`, or listed the top after its sync.

**Cause.** A listing sets the folders beneath it aside, so that [coming down to one](rclone-sync-after-a-look-at-a-subfolder-is-mixed.md) begins no new copy. Only rclone's `HEAD` brought such a folder back, and for a path that ends in a slash it sends none.

**Fix.** By a model, and the same as for [a job that fetches a file first](rclone-job-that-fetches-a-file-and-then-syncs-stays-stale.md), whose page has the cost: the job's first request comes again on a new connection. Five of the 29 jobs went from stale to fresh, and the others were unchanged.

**Test.** `TestAJobOfSeveralRclonesGetsTheNewestVersion`, seen to fail without the fix, and the case.

**What was weighed.** Setting nothing aside brings that mix back, so it wasn't built.

**What remains.** Behind a proxy the job's listing is just that of a sync of `r/` which has stalled. `TestKnownAJobOfSeveralRclonesGetsTheNewestVersionThroughAProxy` is expected to fail. Leave the slashes out there.
