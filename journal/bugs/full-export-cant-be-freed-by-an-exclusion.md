# A full export can't be freed by an exclusion

State: fixed

**Found by** a model that tested the mount, exports, caches and the reading commands on 0.8.0.

**How it showed.** A folder didn't fit, and a rerun with `--exclude` for it failed with "no space left" until the next publish.

**Cause.** The unfinished tree was discarded only for another version, and new exclusions must be logged before anything is deleted.

**Fix.** It is discarded for other exclusions too.

**Test.** `TestAnExclusionFreesAFullExport`.

**Cost.** None.
