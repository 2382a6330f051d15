# 51. 0.3.0 goes below the floor that a later release stored

State: fixed

**Found by** the project's own manual or journal; a model reproduced it on 0.4.0.

**How it showed** After a later release had read version 2, 0.3.0 read version 1 with the same state folder.

**Cause** 0.3.0 knows only the file `floor`, which is no longer written.

**Fix** Raising the floor turns 0.3.0's `floor.lock` into a folder. 0.3.0 can't open that, so it refuses the state folder. 0.4.0 doesn't use the name.

**Test** `TestAReleaseThatCantSeeTheFloorIsLockedOut`. Seen to fail without the fix. The case old-release-ignores-floor passes.

**Cost** 0.3.0's message is only `lock the floor: ... is a directory`.

**What failed, and wrong guesses** Writing `floor` too was the first idea. Without 0.3.0's lock it can lower that file, and with the lock a suspended
process holds up the others.

**For the changelog** 0.3.0 now refuses a state folder that this release has used, with `lock the floor: ... is a directory`. Give it one of its own.
