# Each takedown emptied every cache

State: fixed

**Found by** the project's own manual.

**How it showed.** A cache whose sources went down after an order gave 503 for every file.

**Cause.** An order names no chunks, so the cache erased them all.

**Fix.** It still sets them all aside at once. Before erasing, it walks the newest version through the nodes that it had, skips the withdrawn files, and moves back what it reaches. That needs no source. To drop only the file's chunks would need its chunk list, which a cache that never read the file lacks. To list them in the order would publish the means to rebuild the file.

**Test.** `TestOtherFilesOutlastATakedownAndThenAnOutage`, seen to fail without the fix.

**Cost.** A rename for each object, in place of a deletion. Until its turn an object is a miss. What only older versions have is still dropped.
