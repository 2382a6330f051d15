# `checkout` undoes the deletion of a copy's last files

State: fixed (in the manual)

**Found by** a model's independent test of random edits, publishes and checkouts. 0.4.0 does the same.

**How it showed** Someone deleted the only file of a working copy, ran `checkout` and published. The file came back, and nothing was deleted.

**Cause** An empty folder is taken for a fresh start, on purpose, and the manual said only that edits are kept.

**Fix** The manual now says so. `rm -rf tree/*` before a checkout, and a volume that comes up empty, leave the same disk. Keeping those as deletions would have the next publish
empty the repository, and refusing would stop every job that cleans its folder. Filling it loses no bytes.

**Test** None was added, since nothing has changed. The tester's script still shows it.

**Cost** None.

**For the changelog** Nothing.

**A second reading,** by a model that wrote none of this: it holds. The token tells an emptied copy from a new folder, but `rm -rf tree/*` leaves it too, so to keep or refuse the deletions would break the fresh start that the manual offers.
