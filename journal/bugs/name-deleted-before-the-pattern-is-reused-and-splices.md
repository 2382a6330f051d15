# A name that was deleted before its pattern splices a download

State: fixed

**Found by** a model that read the review of new patterns.

**How it showed.** An image was deleted, its version expired, and `*.iso` was declared. A mended image then took the name, and `curl -C -` exited 0 with a part of each.

**Cause.** The review passed over a path that the audit log had twice, if the head had no file there. It got neither a tombstone nor a doubt.

**Fix.** Every match with a change that no retained version explains is doubted. Its hash has gone, so the name can't be refused, but no blind resume crosses it. Doubts that don't fit move up to their folders. That used to spare every file already there, even the doubted one; now each doubt keeps the oldest stamp that it must cover.

**Test.** `TestNoNameWhosePastHasExpiredIsWriteOnce` and `TestTooManyDoubtsStillCoverTheFilesThatAreThere`.

**Cost.** An archive that has deleted over 10,000 matches before it declares the pattern gets doubts about their folders. Later files there are then not resumed blindly or kept by a CDN, where 0.8.0 allowed both without proof. Patterns that 0.8.0 declared aren't reviewed again.
