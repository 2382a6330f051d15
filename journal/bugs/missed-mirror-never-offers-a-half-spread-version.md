# A missed mirror never offers a version that the recovery kept in part

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** `recover --without damaged-files` left a file out. A mirror with the whole version came back, and offered nothing.

**Cause.** The mirror went by its key's range, which covered the number.

**Fix.** A mirror now asks the checkpoint whether its root led to the head, and whether all its files did. See [the design](../returns.md).

**Test.** `TestAMirrorGivesBackAFileThatTheRecoveryLeftOutOfAVersion`

**Cost.** None.
