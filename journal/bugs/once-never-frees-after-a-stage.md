# `--once` never frees anything after a stage

State: fixed

**Found by** a model that tested mirrors, the store and the HTTP server on 0.6.0.

**How it showed.** A standby that was stopped while it fetched a stage grew by a version with each run, until it was full.

**Cause.** Only a serving mirror released the stages' lease and refs.

**Fix.** A run releases that lease and the stages that have ended, and all stages when it is full.

**Test.** `TestOnceFreesAnUnfinishedStage` in `internal/mirror`.

**Cost.** A run with `--once` drops an unfinished stage's bytes.
