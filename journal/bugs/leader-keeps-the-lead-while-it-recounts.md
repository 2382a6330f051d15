# A leader keeps the lead while it recounts

State: partly fixed (not without a majority of others)

**Found by** a model that read 0.6.0's manual.

**How it showed.** Writes wait for a recount, which takes 12 s or more at 2 million files.

**Cause.** The leader gave way only after 10 s, as for a hung disk.

**Fix.** A store that has stalled the disk's probe for 2 s by a recount or a rebuild is now a problem at once, so the lead moves if a majority of the others has room. Recounting beside the writes was not tried: every seal is untrue meanwhile. So a one-node origin, or a bare majority, still waits. That nothing is freed under much damage is the safe choice, and stays.

**Test.** `TestALongRecountIsAProblemLongBeforeAHungDisk`. `TestKnownAStoreTakesWritesDuringARecount` shows the rest.

**Cost.** A change of leader for a recount of over 2 s.

## In 0.8.0

A leader with over 50,000 objects gives up the lead [before the recount begins](../upkeep-at-size.md#a-recount).
