# A freshly signed Release is refused after a takedown

State: fixed, and in no release

**Found by** a model that tested the fixes of 0.7.0.

**How it showed.** After a burst of publishes, the successor of a taken-down `Release` was refused and told to sign again, though it had just been signed.

**Cause.** [The guard](apt-keeps-a-taken-down-head-release.md) took the erased file's stamp for its date, and the burst had put that ahead of the clock.

**Fix.** By a model. A stamp that is still to come doesn't count, so signing again always helps.

**Test.** `TestAFreshIndexReplacesAnErasedOneWhoseStampIsAhead`, seen to fail without the fix. The tester's script passes.

**Cost.** Until the clock reaches that stamp, only the earlier files of retained versions guard the path. A newer `Release` that was signed before the erased one was published must still be signed again.
