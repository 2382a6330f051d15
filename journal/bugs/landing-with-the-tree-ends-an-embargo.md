# A landing with the tree publishes other staged files

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed** `publish TREE --from-stage s@1` also published revision 2, or a dropped stage's files.

**Cause** The guard skipped the whole list of that name.

**Fix** It exempts only the changes that the landing revisions hold.

**Test** `cmd/slipway/testdata/embargo_tree.txt`, and the case on the real programs.

**Cost** Such a landing reads the stage's changes once more.
