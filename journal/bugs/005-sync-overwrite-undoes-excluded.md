# 5. `--sync --overwrite` undoes publishes in an excluded folder

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A publish in an excluded folder, made while the sync read its tree, was rolled back. Both exited 0.

**Cause** A sync names the excluded paths as they were when it began, and `--overwrite` forced that list.

**Fix** Such a sync no longer forces anything. It takes the head after reading as its base, and starts again if that conflicts.

**Test** `TestAnOverwritingSyncKeepsWhatLandsInAnExcludedFolder`. Seen to fail without the fix. The case sync-overwrite-undoes-excluded passes.

**Cost** It reads its source again after a conflict, and exits 3 after ten.

**For the changelog** `--sync --overwrite` could undo what others published meanwhile in an excluded folder. `slipway log --path FOLDER` shows such a job's versions
there.
