# After a recovery, a mount dated an index back

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed.** `pacman -Sy` kept the lost version's database, and couldn't get its package.

**Cause.** Files' times were worked out in three places, and only HTTP's knew of recoveries.

**Fix.** All three call `symlinks.FileTime`. The mount learns the recovery's time from its server's checkpoint, or else takes the version's own, which is no earlier. An export still redates only what it saw a recovery change, since a new time there costs a copy of the file. So an export that is made afresh after a recovery gives the old times.

**Test.** `TestNoFileIsOlderThanTheRecoveryBeforeIt`, in package `mount`.

**Cost.** rsync from a mount compares every file once after a recovery.
