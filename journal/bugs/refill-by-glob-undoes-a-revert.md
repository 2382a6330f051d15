# A refill that skips hidden files undoes a revert

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed** After "cp -a OTHER/* TREE" a checked-out tree publishes a reverted package again, with exit 0.

**Cause** `cp -a OTHER/* TREE` leaves the token alone.

**Fix** The record keeps a hash of all content that has left each path. A return to content that a checkout took away needs `--allow-undo`.

**Test** `refill_by_glob.txt`.

**Cost** Undoing somebody's change by hand needs the flag too. Content that this copy never had, and deletions, still pass for edits.
