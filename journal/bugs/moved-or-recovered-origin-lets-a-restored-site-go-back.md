# An origin that has moved or been recovered lets a restored site go back

State: partly fixed (a recovery still forgets)

**Found by** a model that read [the saving of carried watermarks](unreached-former-witness-vouches-for-a-restored-disk.md). 0.8.0 has the fault too.

**How it showed.** A site left a source that it couldn't reach, offered version 3, and died. The one-node origin moved by `member add` and `member remove`. The site was restored, and `/latest` gave 1, which the manual's new wording had ruled out.

**Cause.** Each node kept what had been carried to it, and a site that is off tells no new member.

**Fix.** A node that starts adds the leader's table to its own, once. That also covers an empty disk, and a follower's crash.

**Test.** `TestTheOriginObjectsThoughItHasMovedToAnotherNode` in `internal/mirror`, seen to fail without the fix.

**Cost.** One call between nodes at each start.

**What remains.** A recovery from mirrors or a backup has none of the table. If the nodes' disks are gone and the site moved after the last backup, nothing that survives tells this from a power cut, as in that page's argument.
A later backup could hold the table. That would change the backup's format for a fault that takes a recovery, a restored site and a source that never heard, and was not built.

`TestKnownTheOriginObjectsThoughItHasBeenRecoveredFromAMirror` shows that.
