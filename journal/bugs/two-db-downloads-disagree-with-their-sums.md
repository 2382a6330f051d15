# Two `.db` downloads disagree with their sums

State: fixed

**Found by** a model that read [the fix](download-after-a-db-file-disagrees-with-its-sums.md), within an hour of its landing. It was a regression from that.

**How it showed.** After a publish, a script got both old databases and then the new `SHA256SUMS`.

**Cause.** The databases came from the visit for repositories, which was a command behind. Their note moved the visit for downloads to the newest version.

**Fix.** By a model. Such a note goes no further than the version that gave the file.

**Test.** `TestStaleDatabasesKeepTheirSumsStale`, seen to fail without the fix, and the case.

**Cost.** The sums are then as stale as the databases.
