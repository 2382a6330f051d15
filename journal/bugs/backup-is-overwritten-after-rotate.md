# Backup is overwritten after rotate

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed** A backup refused an origin on old snapshots, but after a `rotate` it deleted its last copy of a stage.

**Cause** Under a later key it compared only version numbers.

**Fix** It refuses if the origin's checkpoint should name the backup's and doesn't. It also compares roots and staged revisions.

**Test** `TestARotationDoesNotLetAnOldDiskReplaceIt`, `TestAnotherHistoryShowsInRootsAndRevisions`.

**Cost** An origin that is over 10,000 versions further on may still pass.
