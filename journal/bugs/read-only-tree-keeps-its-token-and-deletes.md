# A token that could not be renewed still vouches for the tree

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed** A checked-out tree that was published read-only and is then restored from an older cache deletes the acknowledged file with exit 0.

**Cause** The record moved on under the old token, which an older cache has too.

**Fix** The label notes that. Until the token has been renewed and the whole tree published or checked out, deletions and returns need `--allow-undo`.

**Test** `TestATokenThatCouldNotBeRenewedProvesNothing`.

**Cost** A tree that has a token and is always published read-only needs the flag for each deletion. One that has never had a token doesn't, and isn't guarded.

**Fix in 0.8.0** A deletion is [declared](../declared-intent.md), so a tree with no token exits 3 without `--prune`. `prune.txt` begins with such a tree.
