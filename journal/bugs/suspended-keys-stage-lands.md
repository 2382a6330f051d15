# A recovery lets a revoked key's staged changes land

State: fixed

**Found by** a model that tested stages independently, before their release.

**How it showed** A builder staged a file, a backup ran, and the key was revoked. After `recover --backup`, the admin resumed only the indexer, whose next run published the file.

**Cause** A recovery suspends every publisher, because a revocation may be lost. Landing asked only whether a key was known to be revoked.

**Fix** A stage with a suspended key's changes doesn't land until the admin resumes or revokes that key.

**Test** `TestASuspendedKeysChangesDoNotLand`, seen to fail without the fix.
