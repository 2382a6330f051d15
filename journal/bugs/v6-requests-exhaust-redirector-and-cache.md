# Odd requests fill the redirector's disk, and close a cache's version

State: fixed

**Found by** a model's independent test, by reading.

**How it showed**

1. With two symlinks to `.` in the tree, a file has 2^40 paths. The redirector saved a record for each one that was asked for, for good.
2. Requests for 4,096 expired versions within 5 s pushed the version on offer out of a cache's table. Every miss then got 503 until the next round.

**Fix** A path with over four more names than the file's real one is redirected with no record, and so can't be resumed blindly. The version on offer is never the next to leave.

**Options** A cap on the records would let anyone use them up, and so end resuming for every new file. A 404 for long paths would be wrong for a deep symlink.

**Test** `TestPathsThroughLoopsOfSymlinksDoNotFillTheDisk` and `TestExpiredVersionsDoNotPushOutTheOneOnOffer`, seen to fail without the fix.
