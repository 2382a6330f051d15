# Without `--depends`, an index landed without its package

State: fixed

**Found by** a model that tested the faults that the journal records.

**How it showed.** A clean-up job deleted a package after a builder had indexed it. Both exited 0.

**Cause.** `--base` and a working copy's record guard only the paths that are written.

**Fix.** A known list of packages is [searched for those that have gone](../named-files.md).

**Test.** `TestAListOfPackagesKeepsWhatItNames`, and the script `named_files`.

**Cost.** A diff from the base to the head when a list changes, and a search of up to 64 MiB if a package has gone. A working copy compares its record with the head when a list changes.
