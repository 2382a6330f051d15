# Another archive's deletion refused a sound index

State: fixed

**Found by** a model that tested the fixes. No release had it.

**How it showed.** An xz index, a large one or any dry run exited 3 once a package had gone anywhere in the tree. And "make install" in a recipe stopped its revert, after a far file named `install` was deleted.

**Cause.** [The search](../named-files.md) blamed a list that it couldn't read for every lost package, and tried each word from every folder above.

**Fix.** Such a list answers only for its own archive: the folder that holds its `dists` or `repodata`, or else its own. A word with no slash names only a file beside the index.

**Test.** A row of `TestAListOfPackagesKeepsWhatItNames`, and the end of the script `named_files`.

**Cost.** Within its archive, an unsearchable list still conflicts with any deletion, as under `--depends pool`. A flat one whose packages lie outside its folder is unguarded.
