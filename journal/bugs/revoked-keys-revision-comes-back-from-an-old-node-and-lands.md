# A revoked key's revision came back from an old node, and landed

State: fixed

**Found by** a model that tested the newest fixes to recovery.

**How it showed.** A key was granted, staged a file and was revoked, all after the backup. Its stage came back unmarked, and landed.

**Cause.** Two. The admin's notes give a revoked key with no name, and a revision matched only a grant of its own name. And a late warrant revoked only keys that the origin knew.

**Fix.** A revoked key with no name matches by the key alone. The admin's warrant also revokes a publisher's key that the origin never knew.

**Test.** `TestARevokedKeysReturnedRevisionDoesNotLand`

**Cost.** None.
