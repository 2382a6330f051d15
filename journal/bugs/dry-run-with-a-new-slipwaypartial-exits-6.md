# A dry run with a new .slipwaypartial exits 6

State: fixed

**Found by** a model that compared dry runs with publishes.

**How it showed.** It retried until its timeout, with `the leader is repairing its store`. A dry run also passed every new index, which the publish might then refuse.

**Cause.** A dry run uploaded nothing. The guard excused an index that it lacked, and took any other file for damage.

**Fix.** A dry run uploads the files whose names are an index's, an rpm list's or `.slipwaypartial`. They are private as any upload is, and are freed with it. A new file of patterns that still isn't there is no damage.

**Test.** The script `dry_run_indexes`.

**Cost.** A dry run sends its changed indexes, and takes as long to judge them as the publish.
