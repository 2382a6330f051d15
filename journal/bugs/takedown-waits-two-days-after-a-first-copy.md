# A takedown waits two days after a first copy

State: fixed

**Found by** a model that tested takedowns on slow mirrors, on 0.8.0.

**How it showed.** A mirror that had jumped during its first copy stayed pending for a retention.

**Cause.** It keeps what such a jump leaves behind, in case of a revert, and those chunks may be the withdrawn file's.

**Fix.** The follower lets them go when the store can't comply, whether it is idle or busy.

**Test.** `TestWhatAFirstCopyLeftBehindNeverDelaysATakedown` in `internal/mirror`.

**Cost.** A revert after such a takedown fetches them again.
