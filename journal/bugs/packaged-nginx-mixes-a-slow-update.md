# The packaged nginx mixes a slow update

State: fixed

**Found by** a model that read the packaged nginx file beside the rules for visits.

**How it showed.** Behind that file, a dnf whose first lists took 130 s had its second repository from the next version.

**Cause.** nginx took in each list at once, and cached those named for their hash, so the redirector heard two minutes of silence.

**Fix.** By a model. Indexes have `X-Accel-Buffering: no`, so nginx keeps none. And an index that goes to any proxy counts as being read for as long as it would take at 200 kbit/s, up to 30 minutes.

**Test.** `TestAListThatAProxyHasTakenInIsNoSilence`, seen to fail without the fix. `TestBehindNginxPackagesHitAndIndexesStayFresh` checks that nginx keeps no list.

**Cost.** The redirector sends every list itself. Behind a proxy, a visit outlasts its silence by 40 s for each MB of lists, though it still moves by the other rules. A slower link than that can still be mixed, and so can one behind a CDN that keeps lists.

**What failed.** The header alone. The case still failed: the list of 3 MB fitted in the sockets between the redirector and the client.
