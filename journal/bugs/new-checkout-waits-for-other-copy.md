# A checkout fails while another copy is being published

State: fixed

**Found by** a model that read this round's fixes. A test confirmed it.

**How it showed** `checkout` of a copy with a local edit exited 1, "still in use by another slipway", while another copy's `publish --check` ran.

**Cause** To read the other copy's record, the search for a refill took the lock that a command holds from start to end.

**Fix** A record has a lock of its own, which readers share and an update holds only while it writes.

**Test** `TestACheckoutDoesNotWaitForAnotherCopysCheck`, seen to fail without the fix.

**Cost** None. Release 0.4.0 doesn't take that lock, so a checkout that reads a record just as 0.4.0 updates it may have to be run again.

**For the changelog** Nothing: no release had this.

**Since 0.6.0** [A token](../copy-tokens.md) has replaced the search for refills, and this fix went with it. The test remains.
