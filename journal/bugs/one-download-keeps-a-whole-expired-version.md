# One download keeps a whole expired version

State: fixed

**Found by** a model that tested mirrors, the store and the HTTP server on 0.6.0.

**How it showed.** One slow download kept a mirror with a disk limit behind for ten retentions.

**Cause.** A response held its version's whole tree until it ended.

**Fix.** A download of a chunked file looks every 5 s whether its version has expired, and then holds only its chunk list. Doing that from the start would give the collector work for every request.

**Test.** `TestADownloadKeepsOnlyItsFileOfAnExpiredVersion` in `internal/mirror`.

**Cost.** A timer for each such download. A file of one object, or a listing, still holds its version.
