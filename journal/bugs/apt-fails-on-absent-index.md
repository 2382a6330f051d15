# With no `InRelease`, apt's update fails while the origin is down

State: fixed

**Found by** a model that followed the manual as a newcomer would.

**How it showed** `apt-get update` exited 100 with `404 Not Found`, beside two current mirrors.

**Cause** apt asks each of a redirect's servers in turn for a file that is absent, and goes by the last answer. It falls back to `Release` after a 404, but not after a network error. A pin ends with the origin's nodes, dead or alive.

**Fix** In an update, the `slipway://` method looks each file up in the pinned version, and itself answers 404 for one that is absent. Leaving dead servers out of the pin would have missed one that dies a moment later.

**Test** `TestAptPassesOverAbsentIndexesWithTheOriginDown`, which fails without the fix.

**Cost** One exchange with a near server for each file that apt asks the method for, where an absent file took one with each server.

**Lists from `pin --for apt`** are read by apt's own method, and kept the bug in 0.6.0. A model made them end with a server that has just answered, by dropping those after it. Moving a live one to the end was rejected, since a dead one might then come first. `TestAListForAptEndsWithAServerThatAnswers` fails on 0.6.0.
That costs a request to each listed server, the origin's nodes too, and up to 1 s if one is silent. A server that dies between the pin and the update still fails that update.
