# A killed job's receipt answers for more than it did

State: fixed

**Found by** a model that tested the core under load.

**How it showed.** A killed `mv`, landing or revert with an `--id` was run again after its source, stage or command had changed, and exited 0 having done nothing. A killed builder whose package had been reverted exited 1 for good, and was told to stage it anew (the case `killed-builders-id-is-told-to-stage-again`).

**Cause.** The publisher answered a named request from its receipt, by rules other than the origin's.

**Fix.** A named request always goes to the origin. Only another key's receipt still answers, since ids belong to a key.

**Test.** `TestAnInterruptedMovesIDDoesNotStandForWhatItsSourceHasGained` and `TestAnInterruptedBuildersIDIsKnownAfterARevert`.

**Cost.** Such a rerun sends its list of changes again.
