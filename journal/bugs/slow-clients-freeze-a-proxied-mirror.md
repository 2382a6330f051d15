# Slow clients freeze a mirror behind a proxy

State: fixed

**Found by** a model that tested mirrors, the store and the HTTP server on 0.6.0.

**How it showed.** Behind the manual's nginx block, on an idle link, 14 slow downloads made the mirror pace every reader to a few bytes a second. A package of 200 kB took over 25 s, against 2 ms.

**Cause.** A proxy hides the link's queue, so `fallbackLimit` guessed: whenever anything was relayed, a crowd got an eighth of its usual rate. Slow clients take their bytes in bursts, between which that rate decayed to nearly nothing, and a ping then counted as relaying.

**Fix.** The guess is deleted. A floor under the rate was weighed, but any floor is wrong for some link, and an idle link would still have been paced.

**That was half of it.** The case passed, but with a package that took 8 s, and a second run took 19 s. The governor had found the link full: a slow reader's window updates come long after
its last packet, and were read as time in a queue. That needs no proxy. Connections whose window is closed, and those to a proxy, are no longer sampled.
On a link shaped to 40 Mbit/s, one look after 10 s seemed to show that a link which was really full now went unnoticed. A look each second showed that it is noticed after 3 s, and by 0.6.0 after 9 s, in one run each on a busy machine.

**Test.** `TestASlowReaderIsNoSignOfAQueue` and `TestSlowClientsBehindAProxyDoNotPaceAnIdleLink` in `internal/serve/uplink`. `TestReadersBehindAProxyMakeWayBriefly` went with the code that it tested.

**Cost.** Behind a proxy, relaying goes ahead of readers only with `upload_limit`.
