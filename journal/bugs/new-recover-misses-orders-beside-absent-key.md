# `recover` misses the admin's orders when `admin.key` leads nowhere

State: fixed

**Found by** a model's independent test of the fixes to `recover`. It came with commit a2753c1.

**How it showed** `admin.key` was a symlink to a disk that was unplugged. `recover` on a backup exited 0, and a taken-down file was given again.

**Cause** The notes now lie beside the link's target, and a target that was away passed for one with no notes.

**Fix** `recover` refuses, until the target is back or the link is removed.

**Test** `TestARecoveryRefusesAnAdminKeyThatLeadsNowhere`. Seen to fail without the fix. No tester has tried the fix.

**Cost** One more refusal.
