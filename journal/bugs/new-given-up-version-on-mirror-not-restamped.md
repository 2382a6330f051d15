# `recover --up-to` gives new times only for a server's newest version

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** Version 2 replaced a file and version 3 deleted it. After `recover --up-to 1` on a backup, beside a mirror with all three, `curl -z` kept version 2's bytes.

**Cause** The servers were asked for no roots above `--up-to`.

**Fix** They are, for their last 10,000 numbers and for at most a minute. A failure there refuses nothing, or a thief could hold a recovery off.

**Test** `TestRecoveryRestampsAFileThatOnlyAMirrorsEarlierVersionReplaced`, seen to fail without the fix. The tester's script passes.

**Cost** Up to a minute more with `--up-to`.

**For the changelog** Nothing more than for the earlier fix.
