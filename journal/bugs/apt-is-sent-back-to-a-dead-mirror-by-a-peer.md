# apt is sent back to a dead mirror by a peer

State: fixed

**Found by** CI, on a fully loaded machine: `TestWithTwoEntriesAnInstallOutlivesItsMirror/apt_that_retries_at_once`. A model traced it. 0.8.0 has the same code.

**How it showed.** A mirror died in mid-download. apt tried it four times, asked its second entry, was redirected to the same URL, and gave up.

**Cause.** Only a client's first package at a redirector waited for a probe that began after the request. That rested on a guess: that a retry at a peer is the first request there. But apt draws the order of its entries anew for each package, so it uses both from the start.
A later package took any probe from the last two round trips, and load makes those long enough for apt to fail and come back.

**Fix.** By a model. With peers, each of apt's packages needs a probe that began after its request was read. Pipelined requests are read together, and so share one. A lone redirector sees every retry itself, and is unchanged.

**Test.** `TestAptIsNotSentBackToAMirrorThatFailedItByWayOfAPeer`, on the simulated clock.

| The end-to-end test, with real apt | Before | After |
|---|---|---|
| Beside 6 busy loops on three cores | 0 of about 70 failed | |
| The mirror's probes and polls take 40 ms more | Of 16, 3 failed in this way and 4 hung | 0 of 64 |
| Beside 12 busy loops, all five clients | | 0 of 160 |

**Cost.** With peers, apt waits one or two of the mirror's round trips for each ten packages: 100 tiny ones from a mirror 80 ms away took 1.8 to 1.9 s, where they took 1.3 to 1.6.
But the same install again from that address, which had waited for a probe for each package, now shares them too: 1.9 s, where it took 8.6. A proxy passes requests on one by one, so behind one only a run's first 16 packages wait, and later ones keep the old rule.

**What was weighed.** Each redirector could send a client to another mirror than its peers do, with no wait. But a redirector needn't know its place among them, and a region may have one mirror. Asking the peers costs a round trip too.
