# A pledged mirror loses `/latest` at a restart

State: fixed

Pledges and their tests have since given way to [witnesses](../rebooted-mirrors.md#witnesses).

**Found by** a model that tested [pledges](../rebooted-mirrors.md#pledges), before their release.

**How it showed.** With no origin quorum, a slow mirror that had switched gave 503 for `/latest` after a plain restart.

**Cause.** A pledge on the disk may be one that has ended, so the mirror trusted it only if it had offered nothing higher, to any client.

**Fix.** The mark also says on which version a pledge holds `/latest`.

**Test.** `TestLatestKeepsAPledgeUntilTheOriginEndsIt` restarts the mirror. Without the fix the tester's script failed.

**Cost.** None.
