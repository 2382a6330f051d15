# An rclone job that fetches a file and then syncs stays stale

State: open; 0.8.0 passes

**Found by** a model that read [the fix for a sync after its sums](rclone-sync-after-a-download-of-its-sums-is-mixed.md), which had caused it.

**How it showed.** `rclone copyto NEWS; rclone sync dl` into an empty folder, repeated within two minutes, got the old version run after run. Each was whole. By the code it moves after a minute.

**Cause.** The download ends the silence that the listing needs to begin a new copy. And since that fix a listing forgets the rounds, so the download is never seen to repeat.

**What was weighed.** Undoing that fix brings a mix back. Letting the listing end the visit with no silence would have every sync at a shared address move those under way. Neither was tried, since it was found too late for anybody to test a change.

**Test.** `TestKnownAJobThatFetchesAFileAndThenSyncsGetsTheNewestVersion` is expected to fail.
