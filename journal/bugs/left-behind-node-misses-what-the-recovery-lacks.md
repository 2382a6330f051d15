# A node that was left behind misses what the recovery lacks

State: fixed

**Found by** a model that tested the first rescue, before 0.7.0.

**How it showed.** The node saved nothing, and said that its folder could go, if the recovery had an uncommitted version under the same number, or a damaged copy of a file. After `--stolen` it told the operator to publish the thief's versions again.

**Cause.** We took the end of the old key's range for what the recovery had kept. It is only an upper bound.

**Fix.** The node says to keep its folder until it has reached the recovered node. It saves the changes since the last root that both have. If there is none, or that node reports damage, it saves the whole tree. It no longer presumes that they are wanted.

**Test.** `TestANodeThatWasLeftBehindSavesAVersionWhoseNumberTheRecoveryHas`, `TestANodeThatWasLeftBehindSavesAFileThatIsDamagedInTheRecovery`.

**Cost.** A node that returns after the old versions have expired writes out the whole tree, though nothing may be lost.
