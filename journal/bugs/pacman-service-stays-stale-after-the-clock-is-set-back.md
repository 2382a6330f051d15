# pacman's service stays stale after the clock is set back

State: fixed, and in no release

**Found by** a model that followed an earlier tester's lead. It was a regression from saving open refreshes.

**How it showed.** A refresh was interrupted while the clock was two hours fast. After a restart with the right time, refreshes got the old version for well over ten minutes.

**Cause.** The saved time of the version's choice was believed, though it was in the future.

**Fix.** By a model. Such a time counts as that of the start.

**Test.** `TestARefreshThatAFastClockDatedEndsInTime`, seen to fail without the fix.

**Cost.** None.
