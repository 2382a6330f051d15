# 28. `verify` passes a backup that can't be used, and a hard-linked backup is spoilt

State: fixed

**Found by** a model's independent test of 0.4.0. Another model saw `verify` fail on a read-only snapshot.

**How it showed** `verify` said "all whole" of a copy with a damaged record, a damaged log or no catalog. A copy made with `cp -al` changed with the live node's
catalog and log.

**Cause** It checked only retained versions. The catalog and the log are rewritten over a spare file's blocks, whatever its link count.

**Fix** `verify` checks pinned trees, that the catalog has any sound line, and an origin node's log. On a read-only file system it opens a stand-in in a temporary folder.
A spare or a reserve with another link is replaced. A copy whose [store is older than its log](new-verify-passes-store-behind-its-log.md) fails. One whose log is the older passes, for the versions that it prints.

**Test** `TestVerifyChecksPinnedTrees` and `TestALogNeverWritesToAHardLinkedCopy`, seen to fail without the fix; `TestVerifyRefusesASpoiltBackupOfAnOriginNode`
and `TestAShadowIsVerifiedWithNoWriteToTheOriginal`, which need the new code. Both cases pass, and read-only mounts were tried with the real program.

**Cost** A log whose last record a power cut tore is reported too, since that can't be told from rot. In `--json` a problem may have `pin` or `file` in place of
`version`.

**For the changelog** `verify` now also checks the permanent record, the catalog and the log, and works on a read-only snapshot: check your backups again.
Backups that were made with hard links under 0.4.0 are spoilt; take new ones.
