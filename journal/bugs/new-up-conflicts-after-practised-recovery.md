# `up` stops its cluster when the sample has a conflict

State: fixed

**Found by** a model's independent test in the last round. 0.4.0 has it too.

**How it showed** After another publish and a practice recovery, `up` could not publish its sample, and stopped the cluster each time. The ways on that it printed need a running cluster.

**Cause** Any failure of that publish ended `up`.

**Fix** If the sample has a conflict, `up` prints it and goes on at the origin's version. A conflict in a `--tree` still ends it.

**Test** `TestUpResumesAfterARecoveryThatFindsItsSampleBehind`, seen to fail without the fix. The tester's script passes.

**Cost** None.

**For the changelog** `slipway up` resumes even if its sample has a conflict, as after a practice recovery.
