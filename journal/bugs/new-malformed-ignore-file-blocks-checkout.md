# A malformed ignore file blocks the checkout of its correction

State: fixed

**Found by** a model that tested this round's fixes independently.

**How it showed** One with a stray carriage return, which 0.4.0 had published, stopped every checkout.

**Cause** The fixes of bugs 45 and 89 made a checkout read ignore files, strictly.

**Fix** A checkout takes what it can of a malformed line.

**Test** `TestAMalformedIgnoreFileDoesNotBlockItsCorrection`. Seen to fail without the fix.

**Cost** None.

**For the changelog** Nothing: no release had it.
