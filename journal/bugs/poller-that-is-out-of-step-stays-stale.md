# A poller that is out of step stays stale

State: fixed

**Found by** a model that tested the fix for [the same poller's mixed commands](poller-that-is-out-of-step-is-mixed-at-every-version.md), before the release.

**How it showed.** It was no longer mixed, but stayed on the old version for 67 polls.

**Cause.** A round could begin elsewhere than the visit did only if the visit's first entry point followed another within 0.5 s.

**Fix.** By a model. After a minute, a pause of under 3 s will do, if the rest is twice as long. For dnf and zypper the rest must follow no list, since they may spend it reading.

**Test.** `TestAPollerWithAPauseInEachCommandIsNotMixed`, and `TestALoopOfDnfsThatTakeLongOverTheirFirstListIsNotMixed` for the other side.

**Cost.** A loop that waits on a third party for 3 s, and for twice as long as it rests, can be mixed once a minute.
