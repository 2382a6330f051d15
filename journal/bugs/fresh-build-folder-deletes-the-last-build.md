# A fresh build folder deletes the last build

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed** A build folder that is made afresh and published without --base deletes all ten packages of the last build, with exit 0.

**Cause** A record was tied to a path, and only `checkout` wrote a token.

**Fix** The record keeps the folder's inode and birth time, and a second publish writes [the token](../copy-tokens.md#trees-that-only-publish). A tree that can prove neither may add, but needs `--allow-undo` to delete or go back.

**Test** `fresh_folder.txt`.

**Cost** A folder that is emptied in place, with its token left, still deletes: that is what a user's deletion looks like.

**Fix in 0.8.0** A deletion is [declared](../declared-intent.md), so the emptied folder exits 3 without `--prune`. `prune.txt` has that case.
