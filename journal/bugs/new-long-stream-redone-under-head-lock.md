# A long publish is decided again with the head locked

State: open (no fix was tried, and no test of the project shows it)

**Found by** a model's independent test of the fix for bug 83. 0.4.0 has it too.

**How it showed** Other publishes waited 12 s beside an import of 2 million entries, and 19 s beside 340 MB of changes that changed nothing. Revoking the long publish's key didn't end the wait.

**Cause** If another publish lands first, `refresh` in `origin/publication.go` applies the whole stream of changes again, while it holds the head's lock.

**Fix** None yet. Deciding again without the lock would let a steady run of small publishes starve the long one, so it needs more thought than there was time for.

**Test** None. The tester's script shows it on the real programs.

**Cost** None.

**For the changelog** Known issue: a publish with millions of changes that another overtakes can hold up the others for tens of seconds.
