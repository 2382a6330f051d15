# A cache missed a takedown behind a cut-off mirror

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed.** A cache that can reach the origin and a complying mirror goes on giving a taken-down file for minutes, with a clean status, because its nearest mirror has lost its upstream.

**Cause.** The first server that answered was taken to know every order.

**Fix.** `Reader.AskForTakedowns` also asks two more mirrors and an origin node, and takes the orders from whichever has them. Caches, exports and mounts call it every 5 s, and an export from cron once. The redirector's long poll on every server would cost the fleet a connection for each pair.

**Test.** `TestATakedownIsHeardPastAMirrorThatIsCutOff` in `cache`.

**Cost.** Three more small requests every 5 s, one of them to the origin. A run from cron waits up to 2 s for a silent server.
