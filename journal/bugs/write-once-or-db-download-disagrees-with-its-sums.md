# A write-once download, or a `.db`, disagrees with its sums

State: fixed

**Found by** a model that read which requests a visit remembers.

**How it showed.** curl fetched `tool-1.tar.gz` or `geoip.db`, and then the next version's `SHA256SUMS`.

**Cause.** A write-once package is given outside any visit. Any `.db` passed for pacman's, and so went to the visit that curl has for repositories.

**Fix.** By a model. The write-once download is noted in the visit, with no wait for the peers. A `.db` is [told from pacman's by its folder](two-db-downloads-after-another-disagree-with-their-sums.md).

**Test.** `TestAWriteOnceDownloadAgreesWithTheSumsThatFollowIt` and `TestADatabaseThatCurlDownloadsAgreesWithItsSums`, both seen to fail without the fix, and the case.

**Cost.** A round of agreement, in the background, for each write-once package that curl, wget or a browser fetches. A redirector that is cut off can't note one.

**What failed.** The first form [left the visit behind a new file](second-write-once-download-gets-the-old-sums.md), and [moved `.db` files into that visit](download-after-a-db-file-disagrees-with-its-sums.md). A tester broke both within minutes. The second gave a `.db` from one visit and noted it in the other, and [was broken](two-db-downloads-disagree-with-their-sums.md) twice more.
