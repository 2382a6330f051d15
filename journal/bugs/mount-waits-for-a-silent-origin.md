# Mount waits for a silent origin

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed** With the origin silent, a mount blocks for two minutes on a file of the newest version, which its mirror has whole and `slipway cat` gets at once, if the version last read there is one that the mirror skipped or has expired.

**Cause** internal/read/mount/linkindex.go, linkIndex.timesOf first diffs against the last tree that it read, under its lock, and turns to the version's own listings only when that has failed. Meanwhile the mirror is asked again every 2 s, and its "missing" resets the timeout.

**Fix** By a model. The diff is given up at the first refusal, and the version's folders are read instead.

**Test** `TestASilentOriginHoldsUpNoVersionThatAMirrorHas`, which fails on 0.6.0.
