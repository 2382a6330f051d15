# A restart forgets a slow update behind a proxy

State: fixed

**Found by** a model that compared how long a visit lasts with how long its log is kept.

**How it showed.** A slow dnf behind nginx was over two minutes into its lists when a lone redirector restarted. Its next repository came from a newer version.

**Cause.** The log keeps two to four minutes of writes, but a visit that is owed an answer, or has one in a proxy, lasts for up to 30.

**Fix.** By a model. Whenever the log begins a new file, it takes those visits again.

**Test.** `TestAVisitThatMayBeSilentForLongOutlastsARestart`, seen to fail without the fix.

**Cost.** One pass over the table of visits every two minutes.

**What was weighed.** A second log, of long visits only, would bring back one that had since ended, and with it an older version.
