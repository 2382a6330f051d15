# An interrupted takedown makes a later one erase the wrong file

State: fixed

**Found by** a model that tested this release's fixes, before any release had it.

**How it showed.** A takedown was interrupted, and lifted. Later the same command, meant for new bytes at that path, exited 0 and erased the old ones.

**Cause.** [The saved version](repeated-takedown-erases-a-mended-file.md) chose the file. That was only the opposite guess.

**Fix.** It now only guards: if the path has changed since, the command exits 3 and names both versions.

**Test.** `TestATakedownThatIsRunAgainSparesAMendedFile`. The case failed before, and passes.

**Cost.** None.
