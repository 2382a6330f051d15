# A used id drops other bytes with exit 0

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed** A second job under a used --id exits 0 with the first job's version, and neither its new package nor its index is published.

**Cause** A repeat was compared by its paths alone, and a superset passed.

**Fix** Each outcome keeps [a digest of what it asked for](../request-digests.md). A repeat exits 0 only if that matches, or the version has all of its changes. Otherwise it prints the version and exits 10.

**Test** `reused_id.txt`.

**Cost** A job whose output isn't reproducible must handle exit 10, or give `--allow-rebuilt`.
