# A write-once download, or a `.db`, disagrees with its sums

State: fixed, but for sums that are fetched before a `.db`

**Found by** a model that read which requests a visit remembers.

**How it showed.** curl fetched `tool-1.tar.gz` or `geoip.db`, and then the next version's `SHA256SUMS`.

**Cause.** A write-once package is given outside any visit. Any `.db` passed for pacman's, and so went to the visit that curl has for repositories.

**Fix.** By a model. Either download is noted in the visit that has the client's downloads, with no wait for the peers.

**Test.** `TestAWriteOnceDownloadAgreesWithTheSumsThatFollowIt` and `TestADatabaseThatCurlDownloadsAgreesWithItsSums`, both seen to fail without the fix, and the case.

**Cost.** A round of agreement, in the background, for each write-once package that curl, wget or a browser fetches. A redirector that is cut off can't note one.

**What failed.** The first form [left the visit behind a new file](second-write-once-download-gets-the-old-sums.md), and [moved `.db` files into that visit](download-after-a-db-file-disagrees-with-its-sums.md). A tester broke both within minutes.

**What remains.** `SHA256SUMS` and then a `.db` or `.files` can be of two versions, and the check then fails: `TestKnownADatabaseThatCurlDownloadsAgreesWithTheSumsBeforeIt`.
The name can't tell that file from pacman's, which may be fetched by curl too. As an index among the downloads it keeps them stale, which was the first form. As a download it mixes that pacman's databases, in silence. Looking for `repo-add`'s other files beside it wasn't built, since a repository needn't publish those.
