# `rotate` on a backup makes `recover` drop versions in silence

State: open (no fix has been tried)

**Found by** a model's independent test of the fixes to `recover`. 0.4.0 has it.

**How it showed** A one-node origin was started on a backup while its mirrors were away, and `rotate` closed the key at the backup's version.
`recover`, beside a mirror and a state folder that had later versions, kept the backup's and named no loss.

**Cause** `rotate` doesn't compare the origin's head with the state folder's root, and `recover` passes over roots under a retired key without a word.
They look the same as a thief's.

**Fix** None has been tried. `recover` could name such roots and ask for a decision, and `rotate` could refuse when the state folder has seen a later
version.

**Test** `TestKnownARotationOnABackupHidesNoVersionFromARecovery`, expected to fail.
