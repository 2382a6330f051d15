# Dropping a revoked key ends an embargo

State: fixed

**Found by** a model that read the origin's core.

**How it showed.** A secret had been taken out of a stage before that was spread. `stage drop --revoked` dropped the take-out, and the mirrors got the file.

**Cause.** After a drop the stage disclosed all that would land, with no check.

**Fix.** If the revisions that stay would land a file that the mirrors weren't given, the drop's own entry ends the spreading, and the command says so. Spreading or landing then meets the usual checks.

**Test.** `TestLandingsIDsAndEmbargoesAgainstAModel`. The case failed before, and passes.

**Cost.** Mirrors may free such a stage, and fetch it again.

Keeping a revoked key's take-outs was weighed, but those may be a thief's. Going on with only the files that were spread was too, but a prepared landing names them all.
