# After `--up-to` below an earlier recovery, an older backup can't be recovered without a mirror

State: open (no fix has been tried)

**Found by** a model's independent test of [the fix that caused it](new-up-to-below-rotation-stays-valid.md). That fix stays, since the older bug was worse.

**How it showed** After `recover`, and then `recover --up-to` below its cut, a third from an older backup exited 2, though `root.key.lists` had every list. With `--mirror` it works.

**Cause** `settleChain` works out the lists before `repo.toml`'s from that one, which no longer determines them, before it reads `root.key.lists`.

**Fix** None has been tried. `extendTo` could take those lists from the file.

**Test** `TestKnownAnOlderBackupIsRecoveredAfterAnUpToBelowARecovery`, expected to fail.
