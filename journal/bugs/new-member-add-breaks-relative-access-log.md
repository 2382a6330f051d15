# `member add` and `recover` spoil a relative `access_log`

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** `access.log` became `conf/access.log`, and every node exited 2 at its next start.

**Cause** They saved a config whose paths had been resolved.

**Fix** They read it as it is written.

**Test** `TestMemberAddMendsTheConfigsToHandOut`. Seen to fail with the fix taken out. The tester's script passes.

**Cost** None.

**For the changelog** `member add`, `member remove` and `recover` leave `access_log` alone. Check it in configs that 0.4.0 rewrote.
