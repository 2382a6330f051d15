# Leaving a lost file out ends the guard after a recovery

State: fixed

**Found by** a model that tested this round's code independently. 0.4.0 has it too.

**How it showed** A recovery lost a file that one working copy still had. That copy published something else with the file excluded, and its next `checkout` deleted the file.

**Cause** The publish counted as a comparison of the whole record, though it had passed over excluded paths. So did a checkout that spared the file for being ignored.

**Fix** The guard stays while an excluded path differs that the record has, or has deleted since its last checkout, and a checkout after a recovery names what it would spare.

**Test** `TestLeavingALostFileOutDoesNotEndTheGuardAfterARecovery`, both parts seen to fail without the fix. The tester's script passes.

**What failed** At first any excluded path that differed kept the guard, so a copy that left out someone else's folder was refused at each unrelated change. A tester found that.
`TestOtherPeoplesExcludedFolderDoesNotKeepTheGuardAfterARecovery` was seen to fail then.

**Cost** After a recovery, a copy whose own excluded paths differ from the head is compared at each publish until it is checked out.

**For the changelog** After a recovery, a publish with `--exclude` no longer lets the next `checkout` delete lost files that it had left out.
