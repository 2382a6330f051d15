# 88. A server can't start after one bad sector, or sync after losing its index folder

State: partly fixed (a bad sector in the catalog stops a start)

**Found by** a model's independent test of 0.4.0.

**How it showed** One unreadable sector in a pack made every start exit 1. A mirror whose index folder or data folder was deleted stopped syncing, and ran on.

**Cause** A scan gave up at a read error, which also made a rebuild of the index fail for good. A missing folder didn't count as damage.

**Fix** A scan reads around bad sectors. The disk may fail only for a moment, so a pack with unread frames is kept while any tree lacks objects, and read again
at each start and scrub. A lost index folder is rebuilt, and a lost store ends the server. A bad sector in the catalog still stops the start, and the error
gives the way on: to go on without those lines would free what they keep.

**Test** The tests in `internal/store/badsector_test.go`, all seen to fail without the fix. Both cases pass, with their variants.
`TestKnownAStoreOpensWithABadSectorInItsCatalog` shows what remains, and is expected to fail.

**Cost** None.

**For the changelog** A bad sector in a pack no longer stops a server from starting. A running server rebuilds a deleted index, and exits if its store is
deleted.
