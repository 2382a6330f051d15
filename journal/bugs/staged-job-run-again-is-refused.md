# A staged job is refused once its package has gone

State: fixed

**Found by** a model that tested recorded histories under faults.

**How it showed** A builder's `--stage --id` job that is run again after its package was reverted, moved or deleted exits 2 and is told to take a new id, which would undo the revert.

**Cause** It was compared with today's head and stage.

**Fix** It is compared with [a digest of what it asked for](../request-digests.md).

**Test** `rerun.txt`.

**Cost** None.
