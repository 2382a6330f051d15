# Behind a proxy, a recursive Wget2 gets no download

State: fixed

**Found by** a model that read [the second fix for hidden ranges](cdn-that-hides-a-range-splices-a-download.md).

**How it showed.** `wget2 -m` exited 0 with only `SHA256SUMS`.

**Cause.** That fix redirected it to a mirror. A recursive Wget2 follows no redirect to another host, and its status doesn't say so.

**Fix.** Wget2 is served by the redirector again. I first spared only requests with a `Referer`, but a recursive run's first URL has none, and was skipped too.
The same silence already met write-once and pinned files, so a request of Wget2's that has a `Referer` is now never redirected.

That left `wget2 -r` of one write-once file's URL, which still got nothing. A later model recorded Wget2 2.2: with `-r`, `-m` or `-p` it asks for `text/html` first, and otherwise for `*/*`. Such a request is now never redirected either.

**Test.** `TestWhichWgetIsRedirected`, seen to fail without each part, and the case.

**Cost.** A recursive Wget2 is still spliced behind a cache that drops ranges.

**A wrong guess** was that only its earlier request for `robots.txt` shows a recursive run, which would have needed a memory of each client.
