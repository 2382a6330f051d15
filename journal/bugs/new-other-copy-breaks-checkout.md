# Using another working copy makes a checkout fail

State: partly fixed (the tester's steps are; see what remains)

**Found by** a model that tested this round's fixes independently.

**How it showed** Once another copy of the prefix had been used later, `checkout` exited 1 at a pipe anywhere in the tree. It also exited 3 at the deletion of a file
that the other copy never had, and `publish --check` said to run `checkout`.

**Cause** The search for a refill, added in 124f421, scanned the whole tree as strictly as a publish, and took every path that the other record lacks as copied.

**Fix** The strict scan covers only what the checkout touches, and the search passes over special files and unreadable paths. A deletion is kept if the other record has no later base,
did not delete the path itself, and holds a file that this directory has yet to get. A record whose directory is gone still counts: it may have been moved here.
The refusal now says that one's own edits can be published without `--check`.

**Test** `other_copy.txt`, seen to fail without the fix. `TestKnownCheckoutKeepsADeletionThatAnotherCopyMatches` shows what remains.

**Cost** Such a checkout scans the incoming paths twice. A refill from a copy that never had a file, and that published an addition between the refill and the
checkout, passes for a deletion of that file, as in 0.4.0: the disk and the records hold the same in both cases.

**What remains** Other true edits that match a later record are still refused, since keeping them could undo a revert.

**For the changelog** Nothing: no release had this.
