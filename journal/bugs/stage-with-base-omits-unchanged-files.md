# A stage doesn't hold the files that equal its publish's base

State: open

**Found by** a model that tested stages before their release.

**How it shows** With `--base`, or from a working copy, a file that equals the base's is no change, and isn't staged. Nor is an empty folder that the head has, or the deletion of a path that it lacks.
If a version changes such a path before the landing, that stands, and the landing says nothing. This was read in the code, and not run.

**Why it remains** To claim every file of a whole tree would make each fix conflict with the release.

**What to do** Give the landing `--depends` for what the release needs.
