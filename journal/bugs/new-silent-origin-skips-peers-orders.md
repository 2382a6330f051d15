# A mirror that restarts beside a silent origin gives a taken-down file

State: fixed

**Found by** a model's independent test of the fix for bug 63. 0.4.0 has it too.

**How it showed** A relay was down during a takedown, and started while the origin was frozen. It gave the file from 5 s to 40 s after its start, though its
peer had the order.

**Cause** It asked its peers only after the origin's nodes, within the same 5 s, and silent nodes used all of that.

**Fix** It asks the origin's nodes and its peers at once. Only an origin node's answer shortens the wait for the rest, since a peer may have missed the order too.

**Test** `TestARestartedMirrorTakesAPeersOrdersWhileTheOriginIsSilent`, seen to fail without the fix. The tester's script and the case restarted-mirror-serves
pass.

**Cost** One more request to each peer at a start. If a peer is silent, readers wait 0.6 s more after a start, or up to 5 s while the origin is down.

**For the changelog** A mirror that was down during a takedown, and started while the origin was silent, gave the file for up to 40 s though its peers had the order.
