# A landing's --overwrite deletes what the head has gained

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed.** It deleted 200 excluded files that had come into a folder which the stage deletes, and replaced a symlink to a folder by a folder.

**Cause.** The guards ran when a change was staged, but an overwriting landing took away whatever had come since.

**Fix.** The overwrite wins only at the paths that the stage names. A deleted folder stays for what it has gained, and the rest are conflicts or refusals. Running the guards again was weighed: it needs each path's exclusions, and would still delete files that nobody had seen.

**Test.** `TestALandingsOverwriteDeletesNothingThatItsStageDoesNotName`, `TestALandingsOverwriteReplacesNoSymlinkedFolder`.

**Cost.** A lookup in the head for each staged path. Some landings need a step besides `--overwrite`.
