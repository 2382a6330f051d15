# An empty index in a stage keeps every other from being published

State: fixed

**Found by** a model that tested the operator's tools, in changes made since 0.6.0.

**How it showed.** A stage under embargo had an empty `Packages.gz`, and the origin refused stable's own.

**Cause.** The [origin's guard](../embargo-at-origin.md) compares only hashes.

**Fix.** A file that is empty once decompressed passes. A limit on size alone would have let a short secret through.

**Test.** `embargo_origin.txt`.

**Cost.** One small read for each such file.
