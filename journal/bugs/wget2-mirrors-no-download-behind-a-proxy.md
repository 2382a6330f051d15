# Behind a proxy, a recursive Wget2 gets no download

State: fixed, and in no release

**Found by** a model that read [the second fix for hidden ranges](cdn-that-hides-a-range-splices-a-download.md).

**How it showed.** `wget2 -m` exited 0 with only `SHA256SUMS`.

**Cause.** That fix redirected it to a mirror. A recursive Wget2 follows no redirect to another host, and its status doesn't say so.

**Fix.** Wget2 is served by the redirector again. I first spared only requests with a `Referer`, but a recursive run's first URL has none, and was skipped too.
The same silence already met write-once and pinned files, so a request of Wget2's that has a `Referer` is now never redirected.

**Test.** `TestWhichWgetIsRedirected`, and the case.

**Cost.** Wget2 is still spliced behind a cache that drops ranges. `wget2 -r` of a single write-once file's URL still gets nothing.
