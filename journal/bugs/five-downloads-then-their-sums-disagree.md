# Five downloads and then their sums disagree

State: fixed

**Found by** a model that read the rules for visits.

**How it showed.** A script fetched five files and then `SHA256SUMS`, across a publish. The first file failed the check.

**Cause.** A visit kept its last four downloads, and forgot the others without a trace.

**Fix.** By a model. It keeps sixteen, and one that it drops counts as a download that changes in every version. That holds lists of hashes back, but no other download.

**Test.** `TestManyDownloadsAgreeWithTheirSumsAndAreTheNewest`, seen to fail without the fix, and the case.

**Cost.** After seventeen downloads, any publish leaves that visit's lists of hashes stale until it moves. A visit can take about 1 kB more.
