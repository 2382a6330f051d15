# An id that changed nothing swallows any change

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed** Once an --id's first use changed nothing and that version has expired, any change under the id, even in another prefix, exits 0 and publishes nothing.

**Cause** Once its version had expired nothing said what it had asked for, and that counted as a match.

**Fix** It keeps [a digest of what it asked for](../request-digests.md). A request that has another, and whose changes the head lacks, is refused.

**Test** `TestAnIDThatChangedNothingSwallowsNoChangeOnceItsVersionExpires`.

**Cost** None.
