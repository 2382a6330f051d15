# A promotion is refused once its version has expired

State: fixed

**Found by** a model that tested recorded histories under faults.

**How it showed** A `--copy-from` or `mv` job with an --id, one of whose files was already in place, exits 2 ("another change; give it a new id") when run again after its version expired and that file changed.

**Cause** It was compared with today's head.

**Fix** It is compared with [a digest of what it asked for](../request-digests.md).

**Test** `TestACopyIsKnownByItsIDOnceItsVersionExpires`.

**Cost** None.
