# `rclone copyto` stays stale

State: open

**Found by** a model that read the day's fixes, before the release.

**How it showed.** For two minutes after a copy of one file, further ones exit 0 with the old file. 0.8.0 passes.

**Cause.** For one file rclone sends only `HEAD`, which never moves a visit, and its own earlier read keeps that stale.

**Test.** `TestKnownRcloneSeesThatOneFileHasChanged` is expected to fail.

**What was weighed.** A `HEAD` could be judged as its `GET` would be, when that file alone has changed. No fix has been tried, for lack of time.
