# A left-behind node's whole tar lists no deletions

State: open

**Found by** a model that tested this release's fixes.

**How it showed.** With one rotten file on the recovered node, the list beside the tar was empty, so acknowledged deletions were dropped.

**Cause.** Any damage there makes `fence/rescue.go` compare with the empty tree.

**Fix.** None yet. To try: compare with the recovered tree, and add the damaged files.

**Test.** None yet, beyond the tester's script.

**Cost.** None.
