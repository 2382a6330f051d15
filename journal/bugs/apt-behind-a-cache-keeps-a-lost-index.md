# Behind a cache, apt keeps a lost index

State: a fault of the manual, which is mended; no server can tell

**Found by** a model that compared the manual's table for caches with the packaged nginx file.

**How it showed.** Behind a Varnish that did all that the table asked, apt exited 0 after a recovery, and went on offering a package that gives 404.

**Cause.** [The 409](plain-apt-keeps-a-lost-release.md) goes by `If-Modified-Since`, which Varnish drops from what it might store. Without it, the request is that of a new machine.

**Fix.** The table has a row for it. The packaged nginx file already passed it on.

**Test.** The case passes with `CONTROL=1`, which sets Varnish up by that row.
