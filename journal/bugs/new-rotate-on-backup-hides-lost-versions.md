# `rotate` on a backup makes `recover` drop versions in silence

State: fixed

**Found by** a model's independent test of the fixes to `recover`. 0.4.0 has it.

**How it showed** A one-node origin was started on a backup while its mirrors were away, and `rotate` closed the key at the backup's version.
`recover`, beside a mirror and a state folder that had later versions, kept the backup's and named no loss.

**Cause** `rotate` doesn't compare the origin's head with the state folder's root, and `recover` passes over roots under a retired key without a word.
They look the same as a thief's.

**Fix** `rotate` refuses before it signs if the origin has halted, or if the state folder has a later version or key list. `recover` can then keep everything.
Where nothing at hand showed the loss and the key was rotated, `recover` refuses if a server, a node or the state folder has a root that the rotation cut off, until it is given `--without retired-versions` or `--up-to`.

**Test** `TestRotateRefusesAnOriginThatLacksWhatTheStateFolderHasSeen`, `TestAHaltedOriginIsNotRotated`, `TestARotationOnABackupHidesNoVersionFromARecovery` and
`TestARecoveryNamesAMirrorsVersionThatARotationCutOff`, all seen to fail without the fix.

**Cost** After a theft that was met with `rotate`, the next `recover` asks once about any of the thief's roots that it finds. `rotate` needs a state folder that can be read, or none.
A version that has been cut off can't keep its number, since readers refuse a key list that widens a range. Its files must be copied from a mirror and published again.
A backup that nothing contradicts is [bug 25](025-one-node-backup-reuses-numbers.md).

**For the changelog** `rotate` refuses an origin that is known to have lost versions, and `recover` names any that an earlier `rotate` cut off.
