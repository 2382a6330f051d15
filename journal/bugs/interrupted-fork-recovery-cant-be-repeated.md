# Interrupted fork recovery can't be repeated

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed** A fork's recovery that was killed after replacing the log could be run again only with an `--up-to` that lost the kept history.

**Cause** The rerun took the numbers that the first run had withdrawn for versions that it had missed.

**Fix** A recovery notes in the store which roots it withdraws, and a rerun doesn't ask about those. An `--adopt` or `--up-to` that it has carried out names its first version.

**Test** `TestAnInterruptedRecoveryOfAForkCanBeRunAgain`.

**Cost** One more key in the store's metadata. A run that 0.6.0 began has no such note.
