# A second write-once download gets the old sums

State: fixed

**Found by** a model that read the fix for [a write-once download](write-once-or-db-download-disagrees-with-its-sums.md), minutes after it landed. It was a regression from that.

**How it showed.** A script that had run for one release fetched the next one's tarball, and then the `SHA256SUMS` of the first.

**Cause.** The download was noted in the visit, which stayed at a version that lacks it.

**Fix.** By a model. The note moves the visit to the version that gave the file, as a new file does inside a visit.

**Test.** `TestANewWriteOnceDownloadHasTheNewSums`, seen to fail without the fix, and the case.

**Cost.** None.
