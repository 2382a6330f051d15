# Each small publish costs a request to every relay

State: fixed

**Found by** a model that traced why 70 small publishes a second took relays from 450 connections to 5,625, on real machines with 0.8.0.

**How it showed.** For 100 versions of 20 kB, eight mirrors answered 4,200 requests, of which 1,400 to 1,650 were to `/more-shreds`. With 200 mirrors the p99 lag was 19 to 28 s.

**Cause.** Every version had a bundle, and a mirror told every feeder to stop every bundle, though one of 20 kB has five shreds, which had all left. Nothing bounded those requests, so overlapping ones each took a connection.
Beside that, a group of publishes that were committed together got a bundle only of its last, so mirrors asked for the others' files while more was being pushed.

**Fix.** A feeder of a small bundle is stopped only if it has more left than its lanes hold, and at most three requests are on their way to it. A burst spreads in [steps](../steps.md), at most four a second, each with one bundle of all its versions.
The case now counts 140 to 432 requests, with 0 to 72 to `/more-shreds`.

**Test.** `TestSmallVersionsCostAMirrorNoRequestsForShreds` in `internal/mirror` counted 54 such requests before, and wants none. `TestABurstIsPushedInAFewStepsThatAllNodesAgreeOn` in `internal/origin` saw 44 bundles where it allows 9, with many files in none.

**Cost.** In a burst a version waits up to 0.25 s for its step, and the log has up to four more entries a second.

**What failed.** The first build never ended a step in time: a subtraction from the zero time overflowed. Only the 2.5 s meant for a lost leader did, and that alone halved the lag, which hid the mistake for two runs.
