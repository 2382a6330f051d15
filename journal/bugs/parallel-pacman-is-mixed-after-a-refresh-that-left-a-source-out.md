# Parallel pacman is mixed after a refresh that left a source out

State: fixed

**Found by** a model that read [an earlier fix](pacman-service-mixes-once-a-source-was-left-out.md). 0.8.0 mixes too.

**How it showed.** After one short or interrupted refresh through pacman's service, about one parallel refresh in ten got its first source from a newer version than the others.

**Cause.** When the later sources' requests came first, they closed the old open refresh, in its version. The first source's then found nothing open, and moved.

**Fix.** By a model. A request that overlaps another never moves the version, if one for the same repository came since the service was last idle, and within a second.

**Test.** `TestAParallelRefreshAfterAShortOneHasOneVersionInAnyOrder`, seen to fail without the fix, and the case.

**Cost.** A refresh that overlaps another, within a second of its request, keeps that one's version.

**Wrong guesses.** The second alone was too wide: an earlier case then had a stale refresh, just after a finished one. And any overlap won't do. A second repository's requests always overlap the first's, so it would never have moved.
