# Two `.db` downloads disagree with their sums

State: fixed

**Found by** a model that read [the fix](download-after-a-db-file-disagrees-with-its-sums.md), within an hour of its landing. It was a regression from that.

**How it showed.** After a publish, a script got both old databases and then the new `SHA256SUMS`.

**Cause.** The databases came from the visit for repositories, which was a command behind. Their note moved the visit for downloads to the newest version.

**Fix.** By a model. Such a note goes no further than the version that gave the file. That note has since [given way to a look at the folder](two-db-downloads-after-another-disagree-with-their-sums.md).

**Test.** `TestEachRunOfAScriptHasTheNewestVersion`, seen to fail without the fix, and the case.

**Cost.** None now.
