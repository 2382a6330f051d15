# A write-once download, or a `.db`, disagrees with its sums

State: fixed

**Found by** a model that read which requests a visit remembers.

**How it showed.** curl fetched `tool-1.tar.gz` or `geoip.db`, and then the next version's `SHA256SUMS`.

**Cause.** A write-once package is given outside any visit. Any `.db` passed for pacman's, and so went to the visit that curl has for repositories.

**Fix.** By a model. The write-once download is posted to the visit, with no wait for the peers. A plain downloader's `.db` or `.files`, and its signature, go to the visit that has its downloads, where they still count as indexes.

**Test.** `TestAWriteOnceDownloadAgreesWithTheSumsThatFollowIt` and `TestADatabaseThatCurlDownloadsAgreesWithItsSums`, both seen to fail without the fix, and the case.

**Cost.** A round of agreement, in the background, for each write-once package that curl, wget or a browser fetches. A redirector that is cut off can't note one. A pacman that fetches by curl can keep that machine's other downloads stale for two minutes.
