# A download after a `.db` file disagrees with its sums

State: fixed

**Found by** a model that read the fix for [a write-once download](write-once-or-db-download-disagrees-with-its-sums.md), minutes after it landed. It was a regression from that.

**How it showed.** After `geoip.db`, curl's later downloads in that folder were mixed with their sums, stale, or 404.

**Cause.** That fix had moved a `.db` into the visit for downloads, where it was still an entry point, and so stood for its whole folder.

**Fix.** By a model. The move is undone. A `.db` is given from the visit for repositories as before, and noted in the other as a plain download. That note has since [given way to a look at the folder](two-db-downloads-after-another-disagree-with-their-sums.md).

**Test.** `TestADatabaseHoldsNoOtherDownloadBackAndHidesNone`, seen to fail without the fix, and the case.

**Cost.** None now.
