# One mirror's false 410 keeps a client from a mirror that skipped its version

State: fixed

**Found by** a model's reading of the code, and reproduced in a test with a mock server.

**How it showed** The origin was down, one mirror had skipped the pinned version, and another said that it had expired. The read exited 6, though the first had the file.

**Cause** A client falls back on its own copy of the root, and gave that up at any 410, though a listed mirror's word settles nothing elsewhere.

**Fix** The second judgement is deleted. The origin's 410 still settles it, and so do those of mirrors that the user named, if all answer.

**Test** `TestOneMirrorsFalseExpiryKeepsNobodyFromAMirrorThatSkippedTheVersion`, seen to fail without the fix.

**Cost** With the origin down, a version that really has expired may still be read where its files are unchanged. They are verified as ever.

**For the changelog** With the origin down, one mirror's 410 no longer stops a read that another mirror can serve.
