# After a recovery, a renumbered version's id refuses its own job, and swallows another

State: fixed

**Found by** the fault runner: `--drill left-behind --seed 2`.

**How it showed** A publish with an `--id` was in the survivor's log, uncommitted, so `recover` kept its changes under version 1000000001. Run again, the job was told that the id "was used for another change".
A test then showed the reverse: with no `--prefix`, any other change under that id was told that it had landed.

**Cause** A repeat is compared with the paths that the permanent record has for its version. The recovery's own version has none, since it changes nothing in the log's last tree.

**Fix** For such a version the origin finds the request's own entry in the record, by its id.

**Test** `TestABackupsLogIsNoEvidenceThatAnEntryWasCommitted`, seen to fail without the fix.
