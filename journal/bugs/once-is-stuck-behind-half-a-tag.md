# `--once` is stuck behind half a tag

State: fixed

**Found by** a model that tested mirrors, the store and the HTTP server on 0.6.0.

**How it showed.** After one run was killed in a large tagged version, each later run exited 1 on its disk limit.

**Cause.** Only the fetching of tags released that lease, and it comes after the sync that failed.

**Fix.** A full run frees room [as a running mirror does](../full-mirrors.md), which includes that lease.

**Test.** `TestOnceFreesAnUnfinishedTagForItsTarget` in `internal/mirror`.

**Cost.** None.
