# A published ignore file guards only if the publish deletes it

State: fixed

**Found by** a model that tested this round's fixes independently.

**How it showed** A folder left the disk with its ignore file. With `--exclude '.*'`, or a list that named only a subfolder, the publish kept the ignore file and
deleted the paths that it names.

**Cause** The published ignore file was read only if the request deleted it.

**Fix** Deletions are checked against the published ignore file of every folder in which the tree has none. That covers a list with `--base` too.

**Test** `guarded.txt`. Seen to fail without the fix. The tester's script passes.

**Cost** A publish that deletes anything reads the head's manifests for those paths.

**For the changelog** A publish could delete excluded paths when the ignore file that named them had left the disk but stayed published. It now exits 3.
