# The oldest of a majority of old disks only says "electing a leader"

State: fixed

**Found by** `TestNodesThatCanTellTheirDisksAreOldUseNoNumberAgain`, which failed once.

**How it shows** Three nodes started on backups. Two said to run `slipway recover`, and the third still said "electing a leader" after a minute. No leader was elected, which is right.

**Cause** By reading: a node learns of the others' losses from their votes, and nobody votes for the shortest log.

**Fix** A node that knows its own disk to be old, and has had no leader for a while, names `slipway recover` too.

**Test** `TestTheShortestOfSeveralOldLogsNamesTheWayOnToo`.
