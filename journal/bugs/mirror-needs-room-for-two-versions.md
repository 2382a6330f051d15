# A mirror with no room for the next version beside its own stays behind

State: no fix possible

**Found by** a model that read [the like fault of an origin node](075-full-follower-never-frees.md).

**How it showed.** The next version fits the disk by itself, but not beside the one that is served. The mirror says that it is full, and stays on its version.

**Cause.** It never frees the version that it serves.

**Fix.** None is possible within the promises. A mirror serves only whole versions, and when behind or full goes on serving its older one. If the two don't fit together, every way from one to the other passes a time when neither is whole. Readers who have pinned the old one are also owed its retention, counted from the mirror's own switch. The mirror already tries the versions between, in case smaller steps fit.

**Test.** `TestKnownAMirrorWithRoomForOneVersionTakesTheNext` in `internal/mirror`.

**Cost.** The operator must add room, or choose the outage by emptying the folder.

**A second reading,** by a model that wrote none of this: it holds. To free the old version first, or to pass reads of it on to others, would break the brief's promise that a mirror which is behind serves an older version that it holds completely.
