# `recover` ignores what made the origin halt

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** A node on a backup was shown a later version, and said to run `recover`. That exited 0 with the backup's content, and closed the old key below the later versions. If the node had been shown a key list, `recover` signed another with the same number, which mirrors refused.

**Cause** Of the root, the state keeps only a message. The key list was in the store, where `recover` didn't look.

**Fix** `recover` continues that key list. It refuses if nobody has the version in the message, or the one at which a rotation closed a key. If the number is one that the log has too, it reports the fork.
The number is read from the message, so this also works on a folder that 0.4.0 halted.
At first a node that halted for a key list knew of no version after it, as its chain can't verify their roots. But the list alone names the key and its range. So the node now verifies the root that came with it,
and saves the newest. `recover` reads that from its own disk and from each survivor.

**Test** `TestARecoveryLooksForTheVersionThatHaltedTheOrigin`, `TestARecoveryContinuesTheKeyListThatHaltedTheOrigin` and `TestARecoveryLooksForTheVersionAtWhichTheKeyWasRotated`, seen to fail without the fix. The tester's script passes.
So were `TestARecoveryLooksForVersionsAfterTheKeyListThatHaltedTheOrigin` and `TestARecoveryLooksForTheNewestVersionThatPublishersShowedASurvivor`.

**Cost** More recoveries from old backups need `--mirror` or `--without acknowledged-versions`.
The store's metadata gains a key, which 0.4.0 ignores.

**For the changelog** `recover` refuses if it can't find a version that the origin was shown, or at which its key was rotated.
