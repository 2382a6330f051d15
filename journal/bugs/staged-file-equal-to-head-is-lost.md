# A release lacks a staged file that the head once had

State: fixed

**Found by** a model that read the code, before stages were released.

**How it showed** A tar of `app` and `lib` was staged while the head had the same `lib`. A version deleted `lib`, and the landing succeeded without it.

**Cause** A revision held only its difference, and claims of what the stage had changed.

**Fix** A publish with no base also claims the files and symlinks that the head has already. The landing puts back one that was deleted, and conflicts over one that was changed,
as that publish would if it were made then.

**Test** `TestAStagedFileThatTheHeadHadAlreadyIsNotLost`, seen to fail without the fix.

**Cost** Such a publish makes a revision even if it changes nothing, and `stage show` lists those files as added.

**Later** [A publish with a base](stage-with-base-omits-unchanged-files.md) claimed no such file.
