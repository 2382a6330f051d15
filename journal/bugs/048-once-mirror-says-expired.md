# 48. A mirror that ran `--once` calls live versions expired

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A standby answered 410 for a version that was seconds old, which ended a session while the origin was down.

**Cause** `--once` deleted superseded versions with `Store.Expire`, which also marks every lower number as expired.

**Fix** `Store.Drop` deletes a version and leaves the mark alone, so it gives 409. A run sweeps the dropped versions' patches itself, since no expiry does.

**Test** `TestOnceDropsOnlyVersionsThatWereNeverServed` expected the 410, and now expects 409; it fails without the fix. Both cases pass.

**Cost** None.

**For the changelog** A mirror that had run with `--once` said that live versions had expired. Marks that 0.4.0 left stay, and are right once the retention has
passed.
