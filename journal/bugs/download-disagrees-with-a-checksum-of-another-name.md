# A download disagrees with a checksum of another name

State: fixed

**Found by** a model that read the table of names.

**How it showed.** curl got an image of one version and its `.minisig`, `.sha256` or `sha256sums.txt` of the next, in either order.

**Cause.** Only four extensions were signatures, and a list of hashes needed `SUMS` in capitals. Anything else was a download, and those don't hold each other back.

**Fix.** By a model. `filename.MayDescribeAnother` takes the usual words at the end of a name, and any extension that is added to a download's. A visit treats those as indexes.

**Test.** `TestADownloadAgreesWithItsCheckOfAnyUsualName`, seen to fail without the fix, and the case.

**Cost.** Such a file that has changed can keep a download stale, as `SHA256SUMS` does.

**What was weighed.** Widening the kind `Checks` was the obvious change. But a publish lets a file of that kind through with mode 0600, so a private `users.hash` would have lost its guard.
Taking every small file for a possible check needs no names, but ends the promise that downloads alone are the newest.
