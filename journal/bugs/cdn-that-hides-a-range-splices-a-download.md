# A CDN that hides a range splices a download

State: fixed for curl and wget while a mirror of 0.9.0 has the file; otherwise only for wget behind nginx or Varnish 7.1

**Found by** a model that followed up a lead from reading the redirector.

**How it showed.** Behind a plain nginx cache, `wget -c` got the whole new image, skipped what it had, and exited 0 with parts of two. `curl -C -` was redirected, and took its range to the mirror.

**Cause.** The cache drops `Range`, so the resume reaches the redirector as the very bytes of a new download. One answer must serve both.

**A wrong guess** was that wget takes any answer that a new download can use as one to skip into, so that no fix was possible. [A script](../experiments/hidden-range/answers.py) then tried 72 forms of answer through nginx 1.22, with wget 1.21 and curl 7.88:

| The answer | wget: new; resume | curl: new; resume |
|---|---|---|
| 200 | Whole; spliced | Whole; fails, unless the cache may keep it |
| 206, with the range of the whole file | Whole; fails | Whole; fails |
| **206, with no `Content-Range` (kept, for wget)** | Whole; fails | Whole; fails |

The second was built first. Varnish 7.1, which hides ranges too, refuses it, so that every new download failed. It passes the third on.
aria2 refuses that resume too. Wget2 still ends with a wrong file.

**Fix.** By a model, for paths that aren't write-once.

- wget that seems to come through a proxy gets that 206. Its own requests say `Connection: Keep-Alive`, which no proxy passes on. The first form also gave it to a script that only borrowed wget's name, as the check of the promises found, so wget's `Accept` must be there too.
- curl that comes through a proxy is redirected to a URL with `?whole`, at which a mirror refuses a blind resume. Serving curl itself would also do, but would move every image behind a TLS proxy from the mirrors to the redirector.

**Test.** `TestACacheThatHidesARangeFromTheRedirectorSplicesNothing`. The case passes with its check of the guide taken out.

**Cost.** A 206 that wasn't asked for is outside RFC 9110. wget tries its refused resume 20 times before it gives up.

**The second fix.** A client that is redirected takes its `Range` to the mirror itself, whatever the CDN did. So wget is now sent there too, and the 206 is only the last resort.

- The mark moved from the query into the path, as `/v/N~whole/`. `wget --trust-server-names` would have saved `x.iso?whole`, and CDNs drop queries. The answer is `no-store`.
- The redirector no longer assumes that a mirror refuses. It tries one resume at the public URL every ten minutes, which rules out mirrors of 0.8.0 and those behind a cache that drops ranges.

`TestAProxiedDownloadGoesOnlyToAMirrorThatRefusesItsResume` and `TestACDNThatHidesARangeFromTheRedirectorSplicesNothing` show it. It takes wget's proxied downloads off the redirector, and puts curl's on it until some mirror is upgraded.

**What remains.** `TestKnownWgetBehindACDNIsSafeWithNoSuchMirror` is expected to fail.

- With no such mirror, as in a version's first seconds, wget behind a cache that names itself gets 200. Commercial CDNs couldn't be tried, and one that refused the 206 would fail every new download. Varnish also cuts curl's range from that 200.
- Wget2 [was sent there too](wget2-mirrors-no-download-behind-a-proxy.md), which was worse, and now is [unless it is recursive](wget2-is-spliced-behind-a-cache.md). Other tools are served by the redirector, since what each does at a mirror would have to be shown, and curl behind a cache that speaks HTTP/1.1 and adds no header looks direct.

**What else was weighed.** Refusing wget through any proxy refuses every new download too. Remembering what each address began refuses an honest second download.
