# wget is spliced behind an nginx that says keep-alive

State: fixed, and in no release

**Found by** a model that read [the second fix for hidden ranges](cdn-that-hides-a-range-splices-a-download.md).

**How it showed.** Behind nginx with `proxy_set_header Connection keep-alive`, `wget -c` exited 0 with parts of two files.

**Cause.** Wget2's spelling of that header had been added to those that mark a direct wget.

**Fix.** Only wget's own spellings count.

**Test.** `TestWhichWgetIsRedirected`, and the case.
