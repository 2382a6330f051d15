# A backup's file that the user might not read was called damaged

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** `recover`, run as a service's user, said nothing of permissions. The `--without damaged-files` that it advised dropped a sound file.

**Cause.** The store opens a backup's packs only when it reads them, and takes a failed read for damage. A node's own folder already gave the right error.

**Fix.** By a model. Every use of a backup first opens each of its files, and stops if that isn't permitted.

**Test.** `TestARecoveryTakesNoClosedFileOfABackupForDamage` in `e2e`, seen to fail without the fix.

**Cost.** None.
