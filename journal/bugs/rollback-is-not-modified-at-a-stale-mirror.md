# A rollback is "not modified" at a stale mirror

State: fixed

**Found by** a model that read the redirector's choice of mirror.

**How it showed.** After a revert, `curl -z` was sent to a mirror that still had the first version, got 304, and kept the bad file.

**Cause.** The bytes were the same there, but the file's time was older.

**Fix.** By a model. For any client but a package manager the time must be the same too, a recovery's included. Weighing `If-Modified-Since` here would have missed the tools that compare `Last-Modified` themselves.

**Test.** `TestAClientThatMayGoByAFilesTimeIsSentOnlyWhereItHasThatTime`, seen to fail without the fix.

**Cost.** After a recovery such clients are sent to no mirror that is still in the old epoch.

**What failed.** A missing checkpoint first stood for "the time doesn't matter", which the test caught.
