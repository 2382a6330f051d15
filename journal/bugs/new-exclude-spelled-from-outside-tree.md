# `--exclude out/db/` excludes nothing

State: fixed

**Found by** a model's independent test of the command line. 0.4.0 has it.

**How it showed** `publish out --exclude out/db/`, as a shell completes it and as tar would have it, published the private folder. Under `--sync` it deleted the folder that was to be spared. An absolute path did the same, and so did several patterns in one flag.

**Cause** A pattern is relative to the tree, and one that matches nothing is no error.

**Fix** A pattern that starts with the tree's path, as given or absolute, exits 2 unless the tree has that path within it. So does one with a line end. A leading slash says that the first is meant.

**Test** `slips.txt`, seen to fail without the fix. The tester's script passes.

**Cost** None.

**For the changelog** An `--exclude` that starts with the tree's own path is refused. It matched nothing, so check that what you meant to leave out isn't published.
