# 40. A checkout after a recovery hides a lost deletion

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** It put the withdrawn package back in the copy, and exited 0.

**Cause** It refused only steps that took a file off the disk.

**Fix** It refuses any step that isn't discarded.

**Test** `TestACheckoutAfterARecoveryDoesNotHideALostDeletion`. Seen to fail without the fix. The case checkout-after-recover-restores-deleted passes.

**Cost** What others add after a recovery needs `--discard` too, once.

**For the changelog** After a recovery, `checkout` now also names the files that it would add.
