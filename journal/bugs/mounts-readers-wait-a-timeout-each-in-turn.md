# A mount's readers wait a timeout each, in turn

State: fixed

**Found by** a model that tested the mount, exports, caches and the reading commands on 0.8.0.

**How it showed.** With the only mirror frozen, ten readers of `latest` failed one after another, the last after ten timeouts.

**Cause.** They pinned under a mutex, and shared only a success. So did the readers that waited for a version's symlinks.

**Fix.** All who wait share one attempt, and its failure.

**Test.** `TestReadersOfLatestShareOneTimeout`.

**Cost.** None. A reader that is killed still waits for that one timeout, as for any file.
