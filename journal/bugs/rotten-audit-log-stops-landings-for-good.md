# A rotten audit log stops landings for good

State: fixed

**Found by** a model that flipped a bit in each kind of object of the audit log.

**How it showed.** After one bit flipped in a segment, `log --all` gave nothing, older stages exited 6, and no new volume began.

**Cause.** The archiver asked whether the tree was sealed, which a rotten chunk doesn't change, and asked only when a segment was due.

**Fix.** While the store lists any damage, each tick checks whether the open volume has some. If a repair fails, the volume is closed at once, and readers get one `lost` event for the segment.

**Test.** `TestARottenSegmentClosesItsVolumeThoughNoSegmentIsDue`

**Cost.** A walk of the volume's listings when it or the list of damage changes. Readers wait for the next tick, up to a minute.
