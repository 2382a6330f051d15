# A job that is run again on a second runner blocks its copy

State: fixed

**Found by** a model that tested the fixes of 0.7.0.

**How it showed.** After CI ran an older job again on another runner, each later job there exited 3, though the head had just those bytes.

**Cause.** [Our fix for a hidden rollback](used-id-hides-a-working-copys-rollback.md) didn't look at the head. We had seen that, and wrongly taken it for rare.

**Fix.** The copy is refused only if the head lacks one of the repeated changes.

**Test.** `TestAJobThatIsRunAgainOnAnotherCopyDoesNotHoldThatUp`

**Cost.** A repeated request asks the origin for its head.
