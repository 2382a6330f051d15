# A fix can still publish a tree's staged changes

State: fixed

**Found by** a model that tested stages before their release.

**How it showed** [The guard](fix-publishes-staged-release.md) missed a tree with no record, a dropped stage, and a public file that was edited again after it was staged.

**Cause** It remembered only the stages' names, in the record, and compared contents with what the origin still had.

**Fix** The state folder lists the paths that each tree has sent to a stage. One is refused, whatever it holds, until the head has what was sent, a checkout has moved the record on, or `--allow-staged` names it.

**Test** `TestATreeKeepsWhatItHasStagedUnderEmbargo`, seen to fail without the fix.

**Cost** A tree with no record may need the flag needlessly: if its file landed, and a version changed that before the tree was next published.
