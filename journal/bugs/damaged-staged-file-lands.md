# A staged file lands though it is known to be damaged

State: fixed

**Found by** a model that tested stages independently, before their release.

**How it showed** On a one-node origin, `get --stage` met a chunk with a flipped bit. The landing then succeeded, and made a head that no backup or mirror could fetch.

**Cause** A landing trusts the seals from when the files were staged, and finding damage doesn't undo a seal at once. A stage may lie for weeks, with no copy on any mirror.

**Fix** While the store knows of any damage, a landing checks that it has each of its files' objects. It waits for a repair, and names the file.

**Test** `TestADamagedStagedFileLandsOnlyOnceItIsStagedAgain`, seen to fail without the fix.

**Later** [Damage that nothing had found](unseen-damage-in-a-stage-lands.md) still landed.
