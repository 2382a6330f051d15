# After `--up-to` below an earlier recovery, an older backup can't be recovered without a mirror

State: fixed

**Found by** a model's independent test of [the fix that caused it](new-up-to-below-rotation-stays-valid.md).

**How it showed** After `recover`, and then `recover --up-to` below its cut, a third from an older backup exited 2, though `root.key.lists` had every list. With `--mirror` it works.

**Cause** `settleChain` worked out the lists before `repo.toml`'s from that one, which no longer determines them, before it read `root.key.lists`.

**Fix** `extendTo` first tries the lists in that file. They count only if the hash in the list that was found confirms them, so an abandoned one can't come back.

**Test** `TestAnOlderBackupIsRecoveredAfterAnUpToBelowARecovery`, which was an expected failure. The tester's script passes.

**Cost** None.

**For the changelog** Nothing: no release had it.
