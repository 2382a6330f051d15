# Rehearsal reports false damage

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed** `recover --dry-run` beside a sound origin reported damage if a version expired while it copied.

**Cause** It asked about expiry only for versions that a listing had found, and not for a copied log's.

**Fix** It also asks the working origin nodes. Stages and the record are fetched first, since the origin keeps replaced ones only briefly.

**Test** Only its script, with real processes. It has no Go test yet.

**Cost** A stage or record that is replaced during its own fetch may still be called damaged.
