# Sums that were never read are old after a restart, or 17 downloads

State: open; 0.8.0 passes

**Found by** a model that read the fixes for [many downloads](five-downloads-then-their-sums-disagree.md) and [a power cut](power-cut-parts-a-download-from-its-signature.md).

**How it showed.** curl had fetched only files that never change. After 17 of those, or a restart of the redirector, its next three runs got the old `SHA256SUMS` and the old image. The two agreed.

**Cause.** A visit that has lost count of its downloads, or may have, counts as having read a file that differs in every version.

**Why those fixes stay.** Without them the image and its sums disagree, which is worse than both being old.

**To try.** Leave write-once files out of the count, and mark a clean stop in the log of visits. Nothing has been built.

**Test.** `TestKnownARestoredVisitOfUnchangedFilesHoldsNothingBack` is expected to fail.
