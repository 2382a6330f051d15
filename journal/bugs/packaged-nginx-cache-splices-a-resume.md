# The packaged nginx cache splices a resume

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** With a mirror behind `nginx-cache.conf`, `wget -c --content-disposition` through the redirector exited 0 with two images spliced. The link's name was also cached for every other name of that content.

**Cause.** nginx asks the server about a URL without the client's headers, so the server never saw the `Range` beside `?no-resume`.

**Fix.** By a model. The config passes such URLs on uncached.

**Test.** `TestACacheSplicesNoResume`, seen to fail without the fix. The tester's script passes.

**Cost.** Downloads of a changed path through the redirector aren't cached. A site must copy the config again.
