# After `--up-to`, the record lost what the dropped versions had changed

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** `log --all` said "(paths unknown)" for them and for the recovery, though the disk and a backup had both. Those are the changes that must be published again.

**Cause.** The latest acts name only two trees, and the recovery didn't keep those.

**Fix.** By a model. `recover` lists those paths before it replaces the log, from any source that has the listings. To keep the trees would have kept a thief's files too.

**Test.** `TestTheRecordKeepsThePathsOfVersionsThatWereGivenUp` in `e2e`, seen to fail without the fix.

**Cost.** Up to 15 s of a recovery, if servers are silent. Paths beyond 1 MiB stay unknown, as do the recovery's own if no log had the dropped versions.
