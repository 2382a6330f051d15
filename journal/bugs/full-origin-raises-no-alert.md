# A full origin raises no alert

State: fixed

**Found by** a model that followed the guides of 0.6.0 as a release engineer.

**How it showed.** Every publish failed for want of room, and no alert fired.

**Cause.** Only refusals of the publish itself were counted, and this one is of an upload. A leader that was full to the last byte didn't set `disk_full` either.

**Fix.** Such an upload counts as a refusal, for `no-room`, and a node that is too full to store publishes sets `disk_full`.

**Test.** `TestAPublisherThatNeverPublishesLeavesRoomForOthers` in `internal/origin` checks the count.

**Cost.** One publish may count several times, once for each upload.
