# The guard on indexes misses a package behind a symlink

State: fixed

**Found by** a model that tested 0.7.0 before its release.

**How it showed.** With a linked pool, or a link for each package as Arch has, an index landed though its package had been deleted at its real path.

**Cause.** The guard compared the index's words with real paths, and followed no symlink.

**Fix.** A word that ends in a lost package's name is followed through the new tree, to the last real path that it reaches. `Sources` gives only last names, so there the archive's `pool` is followed.

**Test.** `TestAListIsGuardedInAFlatRepositoryAndThroughSymlinks`

**Cost.** A few lookups for each such word. Past a million, the list counts as one that can't be searched. Such a list is still refused only for packages beneath its own archive.
