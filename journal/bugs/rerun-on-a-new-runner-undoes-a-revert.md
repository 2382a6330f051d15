# A rerun on a new runner undoes a revert

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed** A killed job that is run again on a new runner, with no --id, lands twice and undoes the revert of its first landing, with exit 0.

**Cause** The state folder had the only trace of a request with no id.

**Fix** Every outcome keeps [a digest of what it asked for](../request-digests.md), and a revert marks those that it undoes. The same key can't ask for just that again without an id or `--allow-undo`.

**Test** `rerun.txt`.

**Cost** It doesn't cover a rerun with other bytes, a change that was undone by a publish, or one from before the last 20,000 requests or a recovery with no log. Those still need `--id`.
