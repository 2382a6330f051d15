# Rclone recipe ruins the copy

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed** On a remote that keeps no times, the manual's recipe exited 0 and left a copy that `verify` and `recover` refused.

**Cause** `backup.json` keeps its size, so rclone skipped it, and then deleted the files that the old one named.

**Fix** The recipe copies it with `--ignore-times` before it deletes anything. A copy whose head names missing contents is read by the later contents that it has.

**Test** `TestACopyWhoseHeadWasLeftOldIsRead`, `TestTheWholeOriginComesBackFromABackupAlone`.

**Cost** One more command in the recipe.
