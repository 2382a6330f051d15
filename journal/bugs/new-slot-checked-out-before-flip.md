# A slot that is checked out under its own name is judged by its old record

State: partly fixed (the tester's steps are; see what remains)

**Found by** a model that tested this round's fixes independently.

**How it showed** A job refilled the idle directory from the live one, ran `checkout` on it and only then repointed the link. A reverted package passed for a local
edit, and the next publish sent it again.

**Cause** A refill outdates a directory's record, and a checkout looked for one only through the name that it was given.

**Fix** If another directory's record under the same prefix has been used later, a checkout scans the whole tree, and names each local edit that this record has too.
Naming every edit would refuse plain work in two copies. Noting the directory's inode would miss a refill by rsync. Following the links' notes would miss slots that
are only ever given by their own names.

**Test** `refill.txt`. Seen to fail without the fix. The tester's script passes. `TestKnownARefillFromAnotherAccountsCopyDoesNotUndoARevert` shows what remains.

**Cost** Such a checkout scans the whole tree, and with local edits it waits for the other copy's lock. It also refuses a true edit that happens to match, such as
deleting a file that the other copy has not yet fetched (narrowed in new-other-copy-breaks-checkout.md).

**What remains** No record shows where copied files came from if their source has another state folder, or has itself been checked out between the refill and this
checkout. They can't be told from edits then. Nor does a deletion count if the source was never checked out. `checkout --discard .` after a refill is always right.

**For the changelog** `checkout` in a directory that had been refilled from another working copy kept reverted files, which the next publish sent again. It now exits 3.
Run `checkout --discard .` after a refill.
