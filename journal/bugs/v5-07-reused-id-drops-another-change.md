# A reused id drops another change

State: fixed, with [a later fix](reused-id-drops-other-bytes.md) for changes to the same paths

**Found by** a model that tried 0.5.0 as a release engineer would.

**How it showed** Two builders shared a key and the id `zlib-1`. The second exited 0 with the first's version, and its files weren't published.

**Cause** An id that had landed gave its version, whatever the request held.

**Fix** The origin compares the request's paths with those that the permanent record has for that version. It refuses if each has a path that the other lacks, or if the prefix or the reverted version is another.

| Option | Why not |
|---|---|
| A digest of the changes | A rerun that rebuilds makes other bytes |
| A digest of the paths | A working copy's rerun sends only some, and an index's parts are named by their hashes. It also needs a new log field, and does nothing for old ids |
| Refuse only if no path is shared | Two builders share the index |

A model that tested the fix found that two reverts, or two syncs that only delete, passed for each other under different prefixes. Hence the rule on prefixes.

**Test** `TestANameStandsForOneChange`. `TestAnIDStandsForOneChangeAfterItsVersionHasExpired` and the script `reused_id` fail on 0.5.0.

**Cost** A repeated id reads the record back to its version. A rerun that puts the time in its files' names exits 2. If the record lacks the version's paths, as after a recovery from a mirror that skipped it, any change passes for the same.
