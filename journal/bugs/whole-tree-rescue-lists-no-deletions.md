# A left-behind node's whole tar lists no deletions

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** With one rotten file on the recovered node, the list beside the tar was empty, so acknowledged deletions were dropped.

**Cause.** Any damage there makes `fence/rescue.go` compare with the empty tree.

**Fix.** By a model. The tar still has the whole tree, but the list is from the last version that both nodes have. The recovered node withholds a damaged version, so there may be none. The list is then from its head, whose listings are fetched, and ends in `.absent`.
To add only the damaged files to the changes would be smaller, but no server says which they are.

**Test.** `TestANodeThatWasLeftBehindListsDeletionsThoughTheRecoveryIsDamaged` and `TestANodeThatWasLeftBehindListsDeletionsThoughAFileRotsAfterTheRecovery`, both seen to fail without the fix.

**Cost.** An `.absent` list also has the paths that were added since the recovery, so it must be read.
