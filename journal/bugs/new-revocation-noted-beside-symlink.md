# A revocation made through a symlink to `admin.key` is undone after a recovery

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** `revoke --key LINK`, `recover` from an older backup, and `grant resume --all` with the key's own path: the revoked key worked again.

**Cause** The notes were put beside the path as it was given.

**Fix** The admin's notes and `root.key.lists` go beside the file that a link leads to. They stay beside the link if they are already there, or if the key's folder is read-only.

**Test** `TestARevocationThroughASymlinkOutlastsARecovery`, seen to fail without the fix. The tester's script passes.

**Cost** None.

**For the changelog** `root.key.lists` is kept beside the root key itself if that is named through a symlink.
