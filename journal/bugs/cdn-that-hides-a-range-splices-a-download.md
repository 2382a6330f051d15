# A CDN that hides a range splices a download

State: open; a limit of any server behind such a cache

**Found by** a model that followed up a lead from reading the redirector.

**How it showed.** Behind a plain nginx cache, `wget -c` got the whole new image, skipped what it had, and exited 0 with parts of two.

**Cause.** The cache drops `Range`, so the resume reaches the redirector as the very bytes of a new download. One answer must serve both, and wget takes any answer that a new download can use as one to skip into.

**Fix.** None at the redirector. The guide now says that a cache must pass `Range` on, as the packaged nginx file does. The case passes for that reason alone.

**Test.** `TestKnownACacheThatHidesARangeFromTheRedirectorSplicesADownload` is expected to fail.

**Cost.** None.

**What failed.** These were weighed, and not built. Refusing wget through any proxy refuses every new download too, and the case's cache sends no header that shows it. Remembering what each address began refuses an honest second download. A redirect to a mirror's URL that refuses ranges would work, but needs a new kind of URL on every mirror, and a mirror with no such cache before it.
