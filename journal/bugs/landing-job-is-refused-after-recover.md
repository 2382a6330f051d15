# A landing's job is refused after a recovery

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed** After a recovery from a backup or mirror, every `publish --from-stage --id` job that is run again exits 2 with the false "id was used for another change; give this one a new id", and a new id lands whatever is staged since.

**Cause** A checkpoint doesn't say that an id landed a stage, so the rerun's stage looked like a difference.

**Fix** The id comes back with [a digest of what it asked for](../request-digests.md), which covers the stage's name.

**Test** `TestARecoveredIDKnowsWhatItAskedFor`.

**Cost** A landing under 0.6.0 has no digest, and is still refused after such a recovery.
