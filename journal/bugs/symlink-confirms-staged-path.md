# A symlink confirms a guessed path under embargo

State: fixed

**Found by** a model that read the code, before stages were released.

**How it showed** A key held to `mine` rehearsed staging a folder in place of `mine/direct`, a symlink to `../secret`. That was refused only once `secret` was staged.
A copied symlink's note told the same.

**Cause** The rules followed symlinks through the whole preview, whatever the grant.

**Fix** In a publish to a stage they stop at the first step outside the grant, since `../secret/../mine` tells as much. A folder then replaces such a symlink only with `--delete`,
and a copy of one gets no note. An apt index's date behind one is left to the landing.

**Test** `TestASymlinkTellsNothingOfAStageOutsideTheGrant`, whose three probes each failed without the fix. The rule for dates has no probe.
