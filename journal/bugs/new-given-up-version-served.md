# Mirrors serve a version that `recover` gave up, and it can't be taken down

State: partly fixed (not after a rotation, on a mirror that lacks the roots which show the cut)

**Found by** a model's independent test in this round. 0.4.0 has it too.

**How it showed** Version 2 had a bad file. After `recover --up-to 1` a mirror still gave `/v/2/bad` to stock tools, and `takedown --version 2` exited 5.

**Cause** Nothing looked at a stored version again when a key list closed its range.

**Fix** Once a server has switched to a recovered version, it answers 410 for each earlier number that no key may sign, as the origin does. Unpinned URLs don't look back into such a version.
Its objects stay on the disk until it expires, and can be had by their hashes.

A model's test then rotated before the recovery, which leaves the retired key's range as it was. So a server also refuses the versions between a recovered root and its parent.
A third test showed them served again once the versions at the cut had expired. A mirror now deletes them first (`TestAVersionThatWasGivenUpDoesNotComeBackWhenEarlierOnesExpire`, seen to fail without that).

**What remains** After such a rotation, a mirror can't tell if it skipped the recovered version, or holds neither the last good version nor the one after it. Verifying clients accept those roots too.
To narrow a retired key's range would change the rules for key lists, which 0.4.0 checks, and was not tried. Take the file down before `recover`, or give `--up-to` without a `rotate` first.

**Test** `TestAVersionThatARecoveryGaveUpIsNotServed`, and `TestAVersionThatWasGivenUpAfterARotationIsNotServed`, seen to fail without their fixes. Both of the testers' scripts pass.
`TestKnownAMirrorThatLacksTheRecoveredVersionServesNoneGivenUpAfterARotation` shows what remains.

**Cost** A key list doesn't tell a lost version from a thief's. So a stock tool that is pinned to a lost one must pin again, and its files can't be fetched by path from a mirror that `recover` missed. Verifying clients refused it already.

**What failed, and wrong guesses** Hiding the version from every search would have let a download that began in it be resumed with the good file's bytes. That check still sees it.

**For the changelog** After `recover`, mirrors answer 410 for the versions that it went on without.
