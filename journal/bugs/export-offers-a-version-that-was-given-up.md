# An export went on offering a version that a recovery gave up

State: fixed

**Found by** a model that tested clients and connectors, as a lead. No release had it.

**How it showed.** `pinned/v/2` still gave files, where a mirror gives 410.

**Cause.** A symlink ended only when its tree was reused.

**Fix.** By a model. It also ends, at the switch to the recovered version, if no key's range holds its number.

**Test.** `TestAVersionThatARecoveryGaveUpIsNoLongerOffered`, seen to fail without the fix.

**Cost.** None. An rsync that holds that tree finishes.
