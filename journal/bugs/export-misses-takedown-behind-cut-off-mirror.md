# An export missed a takedown behind a cut-off mirror

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed.** `export --follow` that can reach the origin and a complying mirror keeps a taken-down file in service for minutes, because its nearest mirror has lost its upstream.

**Cause.** The first server that answered was taken to know every order.

**Fix.** [The cache's](cache-misses-takedown-behind-cut-off-mirror.md).

**Test.** `TestATakedownIsHeardPastAMirrorThatIsCutOff` in `export`.

**Cost.** Three more small requests every 5 s, one of them to the origin. A run from cron waits up to 2 s for a silent server.
