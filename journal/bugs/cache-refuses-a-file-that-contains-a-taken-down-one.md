# Slipway's client can't read through a cache a file that contains a taken-down one

State: open

**Found by** the project's own manual.

**How it showed.** The read fails with an error, though the file can be had by its path.

**Cause.** One of its chunks is the withdrawn file, which the cache won't give by hash. A cache counts no references, so it can't tell that another file needs it.

**Fix.** None was tried. The client could ask for that range by path, and verify it.

**Test.** `TestKnownAFileThatContainsATakenDownOneCanBeRead`, expected to fail.

**Cost.** None.
