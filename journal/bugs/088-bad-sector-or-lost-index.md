# 88. A server can't start after one bad sector, or sync after losing its index folder

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** One unreadable sector in a pack made every start exit 1. A mirror whose index folder or data folder was deleted stopped syncing, and ran on.

**Cause** A scan gave up at a read error, which also made a rebuild of the index fail for good. A missing folder didn't count as damage.

**Fix** A scan reads around bad sectors. The disk may fail only for a moment, so a pack with unread frames is kept while any tree lacks objects, and read again
at each start and scrub. A lost index folder is rebuilt, and a lost store ends the server. The catalog's two copies of a line were side by side, and are now over a sector apart, so a start reads
around one bad sector. Two, or one in a catalog that 0.4.0 wrote last, still stop it, and the error gives the way on: to go on without a line would free what it keeps.

**Test** The tests in `internal/store/badsector_test.go`, all seen to fail without the fix. Both cases pass, with their variants.
`TestAStoreOpensWithABadSectorInItsCatalog` failed until the copies were moved, and `TestAnyOneBadSectorLosesNothing` tries every sector.

**Cost** Each append to the catalog is 4 KiB longer, and the log is rewritten after 30 or more. The tests' smallest stores now rewrite it at nearly every change, so the power-cut
and failed-write tests also run on a larger one.

**What failed, and wrong guesses** The extra rewrites made the power-cut test hang now and then. Pebble's in-memory file system deadlocks if it is cloned during a `Link`,
which `testfs.Crashable` now prevents.

**For the changelog** A bad sector in a pack or the catalog no longer stops a server from starting. A running server rebuilds a deleted index, and exits if its store is
deleted.
