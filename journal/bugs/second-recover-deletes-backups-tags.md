# Second recover deletes backup's tags

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed** A second recovery from one backup deleted every tag, and turned revoked keys into suspended ones.

**Cause** A backup from before any recovery counted as a retired key's word, and doubted tags were deleted unasked.

**Fix** Every backup is believed, and `recover` asks before it deletes a tag that `--up-to` didn't give up.

**Test** `TestASecondRecoveryFromOneBackupKeepsWhatTheFirstDid`, `TestWhichTagsAreKept`.

**Cost** A fork that withdraws a tagged number now needs `--without tagged-versions`.
