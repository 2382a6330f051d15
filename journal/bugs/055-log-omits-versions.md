# 55. `log` leaves out retained versions, and `log --all --path` a takedown

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** Versions behind a gap of 32 numbers were missing, with exit 0.

**Cause** `History` took 32 absent numbers in a row for the end. With several named servers, one's 409 also hid a version that another was too busy to
give.

**Fix** After an empty batch it asks `/status` for the oldest retained version, and goes on down to that. A busy server's silence is no absence.

**Test** `TestHistoryCrossesAGapOfAnyLength`, `TestHistoryIsWholeBehindARateLimit`. Seen to fail without the fix. The two log cases pass.

A takedown was recorded under the path as typed, and is now under the path that it resolves to: `TestTheRecordHasTheRealPathOfATakedown`, seen to fail
without that, and the case takedown-missing-from-path-log.

**Cost** One request for each number in a gap.

**For the changelog** `log` left out retained versions behind a long gap.
