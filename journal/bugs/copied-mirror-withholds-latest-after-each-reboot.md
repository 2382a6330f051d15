# A copied mirror withholds `/latest` after each reboot

State: fixed

**Found by** a model that tested the witnesses of rebooted mirrors, on 0.8.0.

**How it showed.** A slow mirror that had been started on a copy of another's folder gave 503 after every reboot, until it had caught up.

**Cause.** Both reported under the name on that disk, and witnesses keep the higher watermark.

**Fix.** A disk takes a new name when its key or witnesses change, or when a witness has heard more under its name than it has said. The case's own suggestion, the last alone, would have missed a reboot within the 30 s between reminders.

**Test.** `TestACopyOfAMirrorsFolderGetsItsOwnName` in `internal/mirror`.

**Cost.** The copy's retraction makes the original take a new name too, at its next report.
