# Another copy's damaged record stops a checkout

State: fixed

**Found by** a model's independent test of the fixes.

**How it showed** With any local edit, `checkout` exited 1 with the database's error about another working copy.

**Cause** The search for a refill returned every error of the other record.

**Fix** What can't be read there shows nothing, as if that record had been deleted.

**Test** `TestAnotherCopysDamagedRecordStopsNoCheckout`, seen to fail without the fix. The tester's case passes.

**Cost** A refill from a copy whose record is damaged goes unnoticed.

**For the changelog** None: no release had it.

**Since 0.6.0** [A token](../copy-tokens.md) has replaced the search for refills, and this fix went with it. The test remains.
