# The `watch` recipe can't go on after an expiry

State: fixed

**Found by** a model that tested the mount, exports, caches and the reading commands on 0.8.0.

**How it showed.** After an outage `watch` advised an `--after`, and passed that expired version to the guide's `diff`, which failed with the same advice for ever.

**Cause.** `SLIPWAY_PREVIOUS` was the last version reported, whether or not it could be read. Version 1 failed likewise, since `diff` took no 0.

**Fix.** It is 0 if that version has expired or never existed, and `diff` takes 0 for the empty tree.

**Test.** `TestWatchFailsOverAVersionThatExpiredUnreported`.

**Cost.** One more request for each version, with `--exec`. After an expiry the recipe lists every path as added.
