# A recovery that misses a rotation strands readers

State: partly fixed (not with an outdated `root.key.lists`)

**Found by** a model that tested the operator's tools.

**How it showed.** Recovered from a backup with `root.key` alone, while the mirror was down, the origin signed a second key list 2. Every reader that had the first was stuck.

**Cause.** Nothing in reach knew of the rotation, and `recover` took that for its absence. A missing `root.key.lists` meant nothing, since only a rotation wrote it.

**Fix.** `init` writes that file. If it is missing, no server has answered and the log isn't complete, `recover` asks. A survivor's log that knows of no mirror is exempt.

**Test.** `TestARecoveryAsksIfNothingCanTellItOfALaterRotation`

**Cost.** A repository from before 0.9.0 that has never rotated needs `--without later-keys` in that case.

**What remains.** An outdated copy of that file still misleads it, and readers don't change to another chain. They order checkpoints, takedowns and heartbeats by the key list's number, which would then go back, and a mirror could no longer verify its own versions and warrants. `TestKnownARecoveryWithOutdatedListsSignsNoSecondListOfANumber` shows that.
