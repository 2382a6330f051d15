# `recover` on a damaged log drops acts from the record unasked

State: fixed

**Found by** a model's reading of the code, and then shown in a simulated cluster.

**How it showed** One byte of a one-node origin's log was changed. `recover` took the later versions from the store and exited 0, but the later grants and revocations had left the record.

**Cause** A log is read up to its first bad record, and only a warning said so.

**Fix** `recover` wants `--without record` if sound records follow the damage in the best log, unless a majority's sound logs are no longer.

**Test** `TestARecoveryFromADamagedLogAsksToDoWithoutItsRecord`, seen to fail without the fix.

**Cost** One more refusal. Damage to the very last record looks like a power cut, and still gets only the warning.

**For the changelog** `recover` from a damaged log asks for `--without record`.
