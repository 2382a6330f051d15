# A slow leader gives a false conflict

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** A publish to a path that had just been freed was refused.

**Cause.** A large publish was judged on what the leader had applied, and its refusal stood, though a follower had already shown a later version.

**Fix.** It waits for the tip first.

**Test.** `TestALargePublishIsJudgedAfterTheVersionsThatAreUnderWay`, which fails without the wait. The simulated cluster can't hold back a leader's apply alone, so it delays the whole commit.

**Cost.** One commit at most.
