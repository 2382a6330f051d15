# --when-spread conflicts with its own stage

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed.** A run that replaces a folder was interrupted, and each rerun exited 3.

**Cause.** The rerun was judged over the first run's revision, where the folder was no longer the base's.

**Fix.** After a conflict it rehearses on the head, and if that passes overwrites its stage, as a request with copies already did.

**Test.** `TestWhenSpreadCarriesOnPastItsOwnStage`.

**Cost.** Such a rerun sends its changes twice more.
