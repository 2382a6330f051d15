# 109. A state folder that fills after the save gives exit 8

State: partly fixed (if another writer takes the reserve's room first)

**Found by** a model's test of 0.4.0, with no case.

**How it showed** The manual promises a warning and exit 0.

**Cause** A version is reported only once the floor has reached it, and that takes a new file.

**Fix** The state folder keeps a reserve of 64 KiB, which is given up for that file. If another writer takes the room first the exit is still 8, since reporting a
version above the floor would let this client read an older one. Writing the root into the reserve in place would close that window, but not on a copy-on-write file
system, nor against a second publish that uses the reserve first, so it wasn't built. A folder that is too full for a reserve to begin with has none; refusing there would stop an urgent revert that can still land. Exit 8 asks for the command to be run again, which then reports the version.

**Test** `TestAStateFolderThatFillsAfterTheSaveFailsNoPublish`. Seen to fail without the fix.
`TestKnownAPublishSucceedsThoughAnotherWriterTakesItsReserve` shows what remains.

**Cost** 64 KiB.

**For the changelog** A state folder that fills while a version is saved no longer makes the outcome unknown.
