# Recover prefers the leaked key

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed** A recovery on a snapshot revoked a replacement key, and left the leaked one to be resumed.

**Cause** A checkpoint that was ahead of a complete log was doubted in silence.

**Fix** `recover` [asks](../doubted-checkpoints.md). With `--stolen` it doesn't, but its report names each such key.

**Test** `TestARevokedKeyDisplacesItsReplacementOnlyOnTheAdminsWord`.

**Cost** One more question. The first try always preferred the replacement, which let whoever has the online key revoke any key unasked.
