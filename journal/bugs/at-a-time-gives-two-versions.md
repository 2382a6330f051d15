# One `/at/` URL gave two versions

State: fixed

**Found by** a model that read the redirector's pinned URLs.

**How it showed.** With syncs of 50 ms and publishes in a row, 2 to 8 of 35 seconds had one version at the redirector that was asked at once, and another at one that was asked later.

**Cause.** A version is dated when it is proposed, and keeps that date if it commits within 2 s. The origin was asked as soon as the second was over, and the answer was remembered. `pin --at` didn't wait at all.

**Fix.** `checkpoint.LateCommit` is now the one bound for the origin and its readers. `Reader.HeadAt` waits until then, and a heartbeat settles a second only if it is later. Remembered answers are kept by epoch, since a recovery may give their version up; that part has no test of its own.
A time that only the origin can tell now gets 503 at once while that is down, where it took 8 to 13 s.

**Test.** `TestASecondHasOneVersionThoughThatCommitsInTheNext` and `TestATimeThatOnlyTheOriginKnowsFailsAtOnceWhileThatIsDown`, both seen to fail without the fix.

**Cost.** The present second takes up to 2 s to answer, in place of 1. `pin --at` waits for a time that is up to a minute ahead of its clock.

## After a late commit, or by a clock that is ahead

That first fix left two holes. A version whose commit is late is dated anew a moment after it, and whoever asked about its first date in that moment was given it. The wait also went by the asker's clock.

**Fix.** By a model. The reader first asks for `/head?fresh&after=SECOND`, which a follower passes to the leader. That answers once the second is over by the origin's clock, no entry of that time is still to commit, and no late one is still to be dated anew.
The redirector asks the origin about the last minute, if that answers, and no longer goes by its own checkpoint.

**Test.** `TestASecondHasOneVersionJustAfterALateCommit` and `TestAnAskerWhoseClockIsAheadWaitsForTheOrigins`, on a real origin, both seen to fail without the fix. The first makes the commit late by a jump of the clock: three tries at delaying only the log's messages delayed the objects instead. So the wait for an entry that is still to commit has no test.

**Cost.** One more request to the origin for each time that is asked about. An asker whose clock is ahead waits for the origin's, and exits 6 at its timeout.

**What it needs.** A leader of 0.8.0 can't tell, so this holds once the cluster's version has been raised. If the origin is down, or [can't tell within 4 s](recent-time-gets-503-while-the-origin-lacks-a-majority.md), a redirector still answers from its checkpoint for a second that this shows to be past, though a correction may not have reached it.

**What was weighed.** Never dating a version anew would make every answer final, but give a version for a time at which nobody could read it. Asking twice, a second apart, fails just when commits take that long.
