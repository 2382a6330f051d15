# A carried preview kept the stage's stamp on a published file

State: fixed

**Found by** `TestAStagedRollbackOfAFixThatWentPastTheStageLands`, before any release had it. Load was suspected, but it failed without load too.

**How it showed.** A fix was both staged and published. Staging a change to that file, with the fix's version as `--base`, got a conflict.

**Cause.** The preview was carried to the new head with the stage's own entry. That had the head's content but an older stamp, and a base is compared by stamp too. The test of carried previews compared only content.

**Fix.** A preview is made again once the head has what the stage brings at a path. Replacing just that entry would leave its folders' stamps wrong.

**Test.** `TestACarriedPreviewIsAsOneMadeAfresh` now compares those stamps.

**Cost.** The next addition after such a fix reads every revision, as in 0.7.0.
