# A moved mirror can't be accepted once it has heard the origin

State: fixed

**Found by** a model's independent test of the fix for bug 50, which caused it. No release has it.

**How it showed** A lagging mirror whose folder had been moved said that it had "gone back to version 1 from 3", which it had never offered. Deleting
`store/original`, as the manual says, didn't end that.

**Cause** The origin's newest version is only the most that a copy may have offered. It was written to the mark as one that had been offered.

**Fix** That bound is kept in memory, apart from the floor, and the 503 for it gives the way out. The folder stays a copy until it has reached the bound, so a
restart alone doesn't end the wait.

**Test** `TestACopyThatHasHeardTheOriginCanStillBeAccepted`, seen to fail without the fix. The tester's script and the cases restored-mirror-goes-back and
mirror-old-disk-offers-older pass.

**Cost** None. A copy that is restarted before it has caught up asks the origin again, and waits for its newest version of that moment.

**For the changelog** Nothing beyond bug 50.
