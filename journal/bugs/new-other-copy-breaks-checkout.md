# Using another working copy makes a checkout fail

State: fixed

**Found by** a model that tested this round's fixes independently.

**How it showed** Once another copy of the prefix had been used later, `checkout` exited 1 at a pipe anywhere in the tree. It also exited 3 at the deletion of a file
that the other copy never had, and `publish --check` said to run `checkout`.

**Cause** The search for a refill, added in 124f421, scanned the whole tree as strictly as a publish, and took every path that the other record lacks as copied.

**Fix in 0.5.0** The strict scan covers only what the checkout touches, and the search passes over special files and unreadable paths. Nothing counts as copied unless some edit
repeats a change that the other record has taken: it brings the same file, or deletes a path that this record has had. A record whose directory is gone still counts: it
may have been moved here. The refusal says that one's own edits can be published without `--check`.

**Test** `other_copy.txt` and `TestACheckoutKeepsTheDeletionOfAFileThatAnotherCopyNeverHad`, each seen to fail without its fix. The tester's script passes.

**Cost** Such a checkout scans the incoming paths twice.

**What failed** The first fix judged a deletion by the two records' bases, and by what the disk had yet to fetch. It still refused the plain deletion if the other copy
had been checked out more recently.

**Fix in 0.6.0** That still refused someone who repeated another copy's change by hand, and also deleted a file that it never had. A checked-out tree now has
[a token](../copy-tokens.md), and reads no other copy's record. `matching_deletion.txt`, which showed the bug, passes.
