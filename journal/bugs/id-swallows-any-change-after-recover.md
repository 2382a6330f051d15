# An id swallows any change after a recovery

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed** After a recovery from a mirror that skipped an --id's version, any change under that id, even in another prefix, exits 0 and publishes nothing.

**Cause** The record lacked the paths of a version that the mirror had skipped, and that counted as a match.

**Fix** The checkpoint has [a digest of what it asked for](../request-digests.md) with each id. What can't be shown to be saved is refused.

**Test** `TestARecoveredIDKnowsWhatItAskedFor`.

**Cost** 15 bytes an id, or 150 kB in a full checkpoint.
