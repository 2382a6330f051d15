# A full mirror that rests repairs nothing

State: fixed

**Found by** a model that tested mirrors' quotas, on 0.8.0.

**How it showed.** Outside its hours, a damaged file stayed unreadable, though a half-fetched version could have given way.

**Cause.** Only the follower and the stager answered a repair's call for room, and a pause stops both.

**Fix.** The task that runs during a pause answers for them.

**Test.** `TestARestingMirrorMakesRoomForARepair` in `internal/mirror`.
