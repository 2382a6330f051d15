# Mirrors serve a version that `recover` gave up, and it can't be taken down

State: fixed

**Found by** a model's independent test in this round. 0.4.0 has it too.

**How it showed** Version 2 had a bad file. After `recover --up-to 1` a mirror still gave `/v/2/bad` to stock tools, and `takedown --version 2` exited 5.

**Cause** Nothing looked at a stored version again when a key list closed its range.

**Fix** Once a server has switched to a recovered version, it answers 410 for each earlier number that no key may sign, as the origin does. Unpinned URLs don't look back into such a version.
Its objects stay on the disk until it expires, and can be had by their hashes.

This needs `--up-to` to [narrow the ranges of retired keys too](new-up-to-below-rotation-stays-valid.md). A recovery that 0.4.0 made after a rotation didn't, and its versions are served until they expire.

**Test** `TestAVersionThatARecoveryGaveUpIsNotServed`, seen to fail without the fix. The testers' three scripts pass.

**Cost** A key list doesn't tell a lost version from a thief's. So a stock tool that is pinned to a lost one must pin again, and its files can't be fetched by path from a mirror that `recover` missed. Verifying clients refused it already.

**What failed, and wrong guesses** Hiding the version from every search would have let a download that began in it be resumed with the good file's bytes. That check still sees it.
The first fix missed a rotation before the recovery. Mirrors then worked the cut out from the recovered root's parent, which failed if they had skipped that root, and needed versions deleted early.
It was taken out once the key list said it all.

**For the changelog** After `recover`, mirrors answer 410 for the versions that it went on without.
