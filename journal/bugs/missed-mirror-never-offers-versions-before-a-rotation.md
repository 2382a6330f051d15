# A missed mirror never offers versions from before a rotation

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A version between the backup and a rotation never came back.

**Cause.** The mirror went by its key's range, and a recovery cuts only the last key's.

**Fix.** A mirror now asks the checkpoint whether its root led to the head, and whether all its files did. See [the design](../returns.md).

**Test.** `TestVersionsFromBeforeARotationReturn`

**Cost.** None.
