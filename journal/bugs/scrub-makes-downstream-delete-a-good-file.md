# An export's scrub made a downstream mirror delete a good file

State: fixed

**Found by** a model that tested clients and connectors. No release had it.

**How it showed.** With no free tree, a damaged file was absent for up to an hour, and `rsync --delete` exited 0.

**Cause.** [The scrub](export-serves-rot-for-good.md) unlinked it at once, and left the repair to the next tree.

**Fix.** The file stays, with mode 0, so readers get an error. It is then fetched, and renamed into place in every tree that has it.

**Test.** `TestARottenFileIsNeverAbsentAndIsMendedWithNoFreeTree`.

**Cost.** A daemon that reads as root gets the damaged bytes until the repair.
