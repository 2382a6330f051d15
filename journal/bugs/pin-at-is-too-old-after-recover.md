# pin --at is too old after a recovery

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** The same moment gave version 40, and then one dozens older.

**Cause.** A recovery dropped the dates, and stamps run ahead in a burst.

**Fix.** It carries them over, into slots of their own: in the usual ones the new epoch's first versions would have displaced them. Where a date has been displaced, `pin --at` refuses. At first a version whose date no surviving checkpoint had still went by its stamp. Now `pin --at` refuses for any version from before a recovery that has no date, as after one by 0.6.0.

**Test.** `TestDatesOutlastARecovery`

**Cost.** Up to 300 kB in a recovery's entry.
