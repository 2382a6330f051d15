# One `/at/` URL gave two versions

State: fixed, but for a moment after a late commit

**Found by** a model that read the redirector's pinned URLs.

**How it showed.** With syncs of 50 ms and publishes in a row, 2 to 8 of 35 seconds had one version at the redirector that was asked at once, and another at one that was asked later.

**Cause.** A version is dated when it is proposed, and keeps that date if it commits within 2 s. The origin was asked as soon as the second was over, and the answer was remembered. `pin --at` didn't wait at all.

**Fix.** `checkpoint.LateCommit` is now the one bound for the origin and its readers. `Reader.HeadAt` waits until then, and a heartbeat settles a second only if it is later. Remembered answers are kept by epoch, since a recovery may give their version up; that part has no test of its own.
A time that only the origin can tell now gets 503 at once while that is down, where it took 8 to 13 s.

**Test.** `TestASecondHasOneVersionThoughThatCommitsInTheNext` and `TestATimeThatOnlyTheOriginKnowsFailsAtOnceWhileThatIsDown`, both seen to fail without the fix.

**Cost.** The present second takes up to 2 s to answer, in place of 1. `pin --at` waits for a time that is up to a minute ahead of its clock.

**What remains,** by reading: a version whose commit is late is dated anew a moment after it. Whoever asks about its first date in that moment is given it, and later askers aren't. The wait also goes by the asker's clock, so one that is a second ahead of the origin's can still ask too soon. Closing both needs the origin to say which dates are final. `TestKnownASecondHasOneVersionJustAfterALateCommit` stands for that moment, with an origin that dates nothing anew.
