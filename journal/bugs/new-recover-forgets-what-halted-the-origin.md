# `recover` ignores what made the origin halt

State: partly fixed (versions after the key list that halted the node, if no server that answers has them)

**Found by** a model's independent test in the last round.

**How it showed** A node on a backup was shown a later version, and said to run `recover`. That exited 0 with the backup's content, and closed the old key below the later versions. If the node had been shown a key list, `recover` signed another with the same number, which mirrors refused.

**Cause** Of the root, the state keeps only a message. The key list was in the store, where `recover` didn't look.

**Fix** `recover` continues that key list. It refuses if nobody has the version in the message, or the one at which a rotation closed a key. If the number is one that the log has too, it reports the fork.
The number is read from the message, so this also works on a folder that 0.4.0 halted.

**Test** `TestARecoveryLooksForTheVersionThatHaltedTheOrigin`, `TestARecoveryContinuesTheKeyListThatHaltedTheOrigin` and `TestARecoveryLooksForTheVersionAtWhichTheKeyWasRotated`, seen to fail without the fix. The tester's script passes.

**Cost** More recoveries from old backups need `--mirror` or `--without acknowledged-versions`.
A node can't verify a root under a key that it lacks, so one that halted for a key list knows of no version after that rotation. The tester's script shows that with `KEYS=1`: the mirror follows, and `recover` says that it doesn't know whether versions were lost.
`TestKnownARecoveryLooksForVersionsAfterTheKeyListThatHaltedTheOrigin` shows it, as an expected failure.

**For the changelog** `recover` refuses if it can't find a version that the origin was shown, or at which its key was rotated.
