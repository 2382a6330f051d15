# Sums that were never read are old after a restart, or 17 downloads

State: fixed, but for a crash or downloads from over 16 folders, where stale is the safe answer

**Found by** a model that read the fixes for [many downloads](five-downloads-then-their-sums-disagree.md) and [a power cut](power-cut-parts-a-download-from-its-signature.md).

**How it showed.** curl had fetched only files that never change. After 17 of those, or a restart of the redirector, its next three runs got the old `SHA256SUMS` and the old image. The two agreed.

**Cause.** A visit that has lost count of its downloads, or may have, counts as having read a file that differs in every version.

**Fix.** By a model.

- A visit that has no room for a download joins the two of one folder whose names begin most alike. `pkg-1.tar.gz` and `pkg-2.tar.gz` become "all that begin with `pkg-`", which has changed only if one such file has. Up to 1,000 are compared.
- A stop syncs the log of visits, and leaves `visits.whole`, which the next start removes. It isn't left within 30 minutes of a start that lacked it, or of a write that failed.

**Test.** `TestManyDownloadsThatNeverChangeHoldNoSumsBack` and `TestAStopLeavesNoDoubtOfWhatWasDownloaded`, both seen to fail without the fix, and the case. A comparer of 2,130 scripts with a publish in their middle gave the same verdict for each, before and after.

**Cost.** A stop and a start each wait for a sync.

**What was weighed.** Leaving write-once files out of the count would give sums that lack a package which has since been deleted. The kernel's boot id would also cover SIGKILL, but not a disk that loses writes under a running machine, nor a reboot.

`TestKnownACrashHoldsNoUnreadSumsBack` shows what remains after a crash.
