# A revert's late retry waits 8 s for a frozen node

State: fixed

**Found by** a model, in `slipway-lab faults --archive --seed 5` with [late kills](../experiments/late-kills.txt). The code is 0.8.0's.

**How it showed.** A revert was killed after it had landed, and an origin node was frozen. Its retry took 10.3 s, against a limit of 5.

**Cause.** Settling the first run waits up to 4 s for an absent node, by design. With the lab's retention of 3 s, the revert's version had expired by then. The retry then opened that version, to see whether the revert stands. A reader hears out every server before it says that a version has expired, since one may have kept it, and a silent one gets 8 s.

**Fix.** The retry first asks the origin's nodes whether the oldest version that it needs has expired, and takes the first answer. If so, only a retry would name it, as before.

**Not chosen.** Letting every reader stop at the origin's word. A mirror on a slow link that still has the version would no longer be heard.

**Test.** `TestARevertsLateRetryWaitsForNoSilentServer`, which took 8 simulated seconds without the fix.

**Cost.** One more round trip in the retry of an interrupted revert. A mirror's copy of a version that the origin has let go no longer decides it.
