# A failed `revoke` takes effect at a later recovery

State: fixed

**Found by** a model that followed up a lead from reading `revoke`.

**How it showed.** A `revoke` exited 6, and the admin left the key in force. A later recovery revoked it, and its stage could not land.

**Cause.** The notes had the key as revoked before the origin was asked. Its warrant was stored first too.

**Fix.** The notes have it as unconfirmed until the answer. `recover` suspends such a key and names it. A warrant counts only in a checkpoint that has the key revoked.

**Test.** `TestARevocationThatNeverLandedOnlySuspendsItsKeyAtARecovery`

**Cost.** A second write of the notes. A revocation that landed with no answer, and that nothing else has, must be repeated after a recovery.
