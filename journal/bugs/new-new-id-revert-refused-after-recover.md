# A revert with a new `--id` is refused after a recovery

State: fixed

**Found by** a model's independent test of this round's fixes. It came with the fix for ids that a recovery loses; 0.4.0 reverts.

**How it showed** A bad version replaced a file that `recover` had taken from a mirror. `revert N --id NEW` exited 3.

**Cause** `refuseRedo` looked only at the change, which put back what a version with a lost id had made.

**Fix** A revert that names a version from after the last recovery can't have run before it, so it is let through. That covers `--to` as well.

**Test** `TestARevertThatNamesAVersionFromAfterARecoveryMayHaveAnID`, seen to fail without the fix. The tester's script passes.

**Cost** None. A revert that names an older version may have run before, and is still refused with an `--id`.

**For the changelog** Nothing: no release had it.
