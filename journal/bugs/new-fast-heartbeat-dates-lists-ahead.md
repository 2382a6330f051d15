# One heartbeat from a fast clock leaves mirror lists without an order

State: fixed

**Found by** a model's independent test in this round. A fix of this round caused it, and no release has it.

**How it showed** A leader's clock was a day fast for half a minute. Later, with every clock right, a mirror and a client went back to a list with a revoked mirror.

**Cause** To outrank [a list that it had missed](new-slow-leader-clock-freezes-mirror-list.md), a new leader dated its lists after any heartbeat that was ahead of its clock.
So one wrong heartbeat dated a day's lists ahead, and a list that is ahead gives way to any origin node's.

**Fix** That rule is undone. A leader can't tell its own slow clock from the last leader's fast one, and a bound on the difference would leave out the slow clocks that matter.
The fault that returns is the rarer: it takes a slow leader that also missed a list, which no mirror with a key holds.

**Test** `TestAFastLeadersHeartbeatDoesNotBringARevokedMirrorBack`, seen to fail without the fix. The find's script passes. The undone rule's test went with it, and
`TestKnownARevocationOutranksAListThatOnlyAKeylessMirrorHolds` shows the fault that returns.

**Cost** That fault.

**For the changelog** Nothing.
