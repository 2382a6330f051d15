# `rotate` erased a file that a retired key had only withheld

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** After a recovery, a false order under the retired key gave 451 and erased nothing. Within a minute of `rotate`, the origin had replaced it with an erasing one, and the file was gone everywhere.

**Cause.** [Such an order](lost-disks-key-erases-a-file-after-recover.md) names no objects, like one of 0.5.0's, which the origin completes by itself. Only a list in the state told them apart. A rotation cleared that, and a recovery with no log never had it.

**Fix.** The order carries its own mark, a `version` 0, so it goes wherever the order does. Keeping the list across a rotation would have left the recovery's hole.

**Test.** `TestALateTakedownErasesNothingUntilTheAdminGivesItAgain` now rotates, and was seen to fail without the fix.

**Cost.** None. It was never released.
