# A script reverts the number that its empty publish printed

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed** A publish with nothing to change prints another publisher's version, so a script that reverts its own number deletes their fix, with exit 0 twice.

**Cause** With nothing to change, `publish` prints the head, and `revert` took any number.

**Fix** The state folder notes the last 1,000 numbers printed, each with its source. `revert` refuses one that was printed for a source that didn't make it, without `--allow-undo`.

**Test** `printed_head.txt`.

**Cost** A revert with another state folder isn't covered. Refusing other keys' versions was weighed: it misses jobs that share a key, and puts a flag on the ordinary revert of a colleague's mistake.

**Fix in 0.8.0** `revert --of-id` undoes what one request made, or nothing, from any state folder. Its test is `revert_of_id.txt`.
