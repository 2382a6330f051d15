# The record says that a recovery which left files out changed nothing

State: the record no longer misleads, but still lacks the paths

**Found by** a model that tested the operator's tools, in changes made since 0.6.0.

**How it showed.** `log --all` listed no path for the recovery.

**Cause.** The act compared the pruned tree with itself.

**Fix.** The act says that its paths are unknown, so a search for any path shows it. The damaged tree isn't kept, so the record can't list them.

**Test.** `TestARecoveryThatLeftFilesOutDoesNotSayThatItChangedNothing`.

**Cost.** None.
