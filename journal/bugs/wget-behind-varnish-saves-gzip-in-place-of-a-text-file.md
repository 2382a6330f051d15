# Behind Varnish, wget saves gzip in place of a text file

State: fixed, and in no release

**Found by** a model that ran [the new 206](cdn-that-hides-a-range-splices-a-download.md) through the stock proxies.

**How it showed.** A plain wget of a 100 kB script exited 0 with a gzip stream in the file.

**Cause.** Varnish asks every backend for gzip, and unpacks it for a client that didn't. It leaves a 206 as it is, and the redirector compressed that too.

**Fix.** An answer that is called partial is never compressed.

**Test.** `TestAFileThatIsCalledPartialIsNotCompressed`, and the case.

**Cost.** Such files reach the proxy uncompressed.

**The lesson.** The 206 was tried through Varnish with an image, which is never compressed. An answer outside the RFC needs trying with every kind of file.
