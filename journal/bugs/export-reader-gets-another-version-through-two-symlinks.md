# A late reader of an export gets another version through two symlinks

State: fixed

**Found by** a model that tested the fixes of 0.7.0.

**How it showed.** As [through one](export-reader-gets-another-version-through-a-symlink.md), but by a symlink to a folder of symlinks.

**Cause.** The folders that were replaced for their symlinks didn't count as changed in their turn.

**Fix.** By a model. They do now.

**Test.** `TestALateReaderGetsNoOtherVersionThroughTwoSymlinks`, seen to fail without the fix. The tester's script passes.

**Cost.** A rename for each entry of those further folders.
