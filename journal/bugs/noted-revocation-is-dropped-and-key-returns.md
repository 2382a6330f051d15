# A noted revocation is dropped, and a late mirror brings the key back

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A mirror's key was granted and revoked after the last backup. After a recovery, a mirror that had heard only of the grant put the key into force.

**Cause.** `recover` dropped a noted key that no other witness named.

**Fix.** It keeps the key as revoked, with no name or role.

**Test.** `TestANotedRevocationOutlastsALateGrant`.

**Cost.** One record in the checkpoint for each such key.
