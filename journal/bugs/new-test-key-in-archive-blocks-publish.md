# An archive with a test's key in it can't be published

State: fixed

**Found by** a model, reading the fix for bug 69.

**How it showed** A gzipped tar with any Slipway key in it was refused, and the only ways on left it out. Slipway's own source archive is one, since
its fixtures of earlier releases have keys. 0.4.0 published such files.

**Cause** The search now goes into archives and packages, which a publisher doesn't make and can't change, and nothing overrode it.

**Fix** `--allow-key PATH` exempts one file, and the refusal names that flag. It takes no pattern, so that a script can't come to exempt a real key.

**Test** `real_trees.txt`, for a tree and a tar. Its first refusal is the bug; without the fix there is no such flag.

**Cost** A flag.

**What failed, and wrong guesses** Refusing only this repository's keys would need no flag, but would let a production key out through a staging
repository.

**For the changelog** A file that holds a test's Slipway key inside an archive now needs `--allow-key PATH` to be published.
