# A download that resumes at a CDN mixes a file

State: fixed for aria2; open for wget behind a CDN that drops `Range`

**Found by** the project's own manual, and reproduced by a model with nginx as the CDN.

**How it showed.** `aria2c -c` and `wget -c --content-disposition` took a changed path through the redirector, and left the old file's start with the new one's end.

**Cause.** They resume at the mirror, which refuses that for a `?no-resume` URL. But such a URL could be cached, and the CDN then answered the range itself.

**Fix.** By a model. Its answer is `no-store`. nginx drops the `Range` of whatever it hopes to cache, so it now answers with the whole file, and aria2 adds nothing.

**What is left.** wget skips the start of such an answer and appends the rest. The mirror sees the same request as for a new download, so only the CDN's settings can help. [The manual](../../docs/cdn.md#behind-a-cdn) has nginx's, with which wget was seen to leave the file alone.

**Test.** `TestAria2SplicesNothingAtACDN`, seen to fail without the fix. `TestKnownWgetSplicesNothingAtACDNThatHidesItsRange` is expected to fail.

**Cost.** For a path that has changed, a CDN fetches each such download from its mirror.
