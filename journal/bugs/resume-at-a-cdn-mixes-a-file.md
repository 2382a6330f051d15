# A download that resumes at a CDN mixes a file

State: fixed

**Found by** the project's own manual, and reproduced by a model with nginx as the CDN.

**How it showed.** `aria2c -c` and `wget -c --content-disposition` took a changed path through the redirector, and left the old file's start with the new one's end.

**Cause.** They resume at the mirror, which refuses that for a `?no-resume` URL. But such a URL could be cached, and the CDN then answered the range itself.

**Fix.** By a model. Its answer is `no-store`. nginx drops the `Range` of whatever it hopes to cache, so it now answers with the whole file, and aria2 adds nothing.

wget skips the start of such an answer and appends the rest, and the mirror sees the same request as for a new download. But wget resumes wherever its HEAD was answered. So the redirector answers that itself, and then refuses the range.

**Test.** `TestAria2SplicesNothingAtACDN` and `TestWgetSplicesNothingAtACDNThatHidesItsRange`, both seen to fail without the fix.

**Cost.** For a path that has changed, a CDN fetches each such download from its mirror, and `wget -N --no-if-modified-since` fetches it every time.
