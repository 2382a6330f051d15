# Notes beside a symlink hide those beside the key

State: fixed

**Found by** a model's reading of [an earlier fix](new-revocation-noted-beside-symlink.md), and then shown by a test.

**How it showed** `admin.key.revoked` lay both beside a link and beside the key. `grant resume --all` through the link resumed a key that had been revoked by the key's own path. `recover` missed a takedown and a rotation in the same way.

**Cause** Only the first file that existed was read.

**Fix** Both are read. Of two `root.key.lists`, the longer is used.

**Test** `TestNotesBesideASymlinkHideNoneBesideTheKey`, each part of which was seen to fail without the fix.

**Cost** None. A command that is given the key's own path still can't know of a link's notes.

**For the changelog** Nothing beyond the earlier fix.
