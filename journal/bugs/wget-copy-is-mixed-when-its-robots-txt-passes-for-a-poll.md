# A copy by wget is mixed when its `robots.txt` passes for a poll

State: fixed, and in no release

**Found by** a model that read [the fix for copies](tree-copy-is-mixed-by-a-publish-at-the-redirector.md). It was a regression from 0.8.0.

**How it showed.** After a copy of one folder and a download, `wget -m` of another got the old listing and the new sums.

**Cause.** `robots.txt` had been the visit's first request that counted, so its repeat looked like a poll, just after the listing.

**Fix and test.** [The same](wget-copy-is-mixed-by-a-publish-before-its-robots-txt.md) as for a publish before that request.
