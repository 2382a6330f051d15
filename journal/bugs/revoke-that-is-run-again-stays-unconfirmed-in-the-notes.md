# A `revoke` that was run again stayed unconfirmed in the notes

State: fixed

**Found by** a model that tested the newest fixes to recovery.

**How it showed.** The first run landed with no answer, and the second exited 0. After a recovery from an earlier backup, `grant resume` revived the key.

**Cause.** The second run found no key in force, so it confirmed none. That came with [the fix for a failed `revoke`](failed-revoke-takes-effect-at-a-later-recovery.md).

**Fix.** The notes keep each unconfirmed key's name, and a revocation of that name confirms them all.

**Test.** `TestARevocationThatIsRunAgainConfirmsTheFirst`

**Cost.** None.
