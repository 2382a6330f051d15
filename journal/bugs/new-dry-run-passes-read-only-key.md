# `recover --dry-run` passes with a root key on a read-only medium

State: fixed

**Found by** a model's independent test of this round's fixes.

**How it showed** The rehearsal passed. The recovery fetched everything, and then refused because it couldn't write the key lists beside the key.

**Cause** The check was in the step that signs, which a dry run never reaches.

**Fix** Both check first that the lists and the config can be written.

**Test** `TestARehearsalRefusesARootKeyOnAReadOnlyMedium`, seen to fail without the fix. The tester's script passes.

**Cost** None.

**For the changelog** Nothing: no release had `--dry-run` for `recover`.
