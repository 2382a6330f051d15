# A failed start of 0.5.0 ended an embargo

State: fixed

**Found by** a model, as the tester of the operator's tools.

**How it showed.** A node with a stage was started once with 0.5.0, which stopped with its error. The newer release then gave the staged file to anyone, by hash.

**Cause.** 0.5.0 opens the store before it reads the log. It can't read the index, and makes a new one with no private marks.

**Fix.** A store that has a stage rebuilds an index of that release's, which makes all private until it is disclosed again. Raising the store's format would also have stopped a node from going back to 0.6.0 during a rolling upgrade.

**Test.** `TestAnIndexFromBeforeStagesEndsNoEmbargo`.

**Cost.** That start reads every pack.
