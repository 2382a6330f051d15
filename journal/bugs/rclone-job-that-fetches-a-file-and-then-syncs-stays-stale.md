# An rclone job that fetches a file and then syncs stays stale

State: fixed, and in no release; open behind a proxy, where 0.8.0 passes

**Found by** a model that read [the fix for a sync after its sums](rclone-sync-after-a-download-of-its-sums-is-mixed.md), which had caused it.

**How it showed.** `rclone copyto NEWS; rclone sync dl` into an empty folder, repeated within two minutes, got the old version run after run. Each was whole. By the code it moved after a minute.

**Cause.** The download ends the silence that the listing needs to begin a new copy. And since that fix a listing forgets the rounds, so the download is never seen to repeat.

**Fix.** By a model. rclone keeps an idle connection for a minute, so a new one after 3 to 50 s of silence is a new command's. If that repeats the visit's first request, the visit ends. The same rule mends [a job with trailing slashes](rclone-job-with-trailing-slashes-stays-stale.md).
In a tester's comparer of jobs with two steps, the stale commands went from 53 of 240 to 34. None was mixed, nor in its runs with a publish in mid-copy.

**Test.** `TestAJobOfSeveralRclonesGetsTheNewestVersion`, seen to fail without the fix, and the case. `TestASyncThatStallsBeforeAnEarlierCommandsFolderKeepsItsVersion` guards the other side.

**Cost.** By the code, a sync is mixed if it is silent for 3 s, loses its connections meanwhile, as to a restart, and next asks for just what an earlier command began the visit with.

**What was weighed.** Undoing the earlier fix brings a mix back. Letting the listing end the visit with no silence would have every sync at a shared address move those under way. Neither was built.

**What remains.** A proxy hides the client's connections. `TestKnownAJobOfSeveralRclonesGetsTheNewestVersionThroughAProxy` is expected to fail. Nor does the rule help a job that rests for 50 s to 2 minutes, or whose visit began with another command.
