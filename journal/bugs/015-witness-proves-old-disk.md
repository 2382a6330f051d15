# 15. A witness testifies to an old disk after a vouch

State: fixed

**Found by** the project's own journal, and reproduced by a model on 0.4.0.

**How it showed** A node that had been cut off proved a backup from a planned stop, and the two lost a publish that had been made after a vouch.

**Cause** A vouch left the witness's copy of the mark unspent.

**Fix** Witnesses are deleted: see [the design entry](../old-evidence.md). A vouch no longer needs the missing members to be down.

**Test** `TestANodeThatWasCutOffProvesNoBackup` fails on 0.4.0. Also `TestANodeThatWasCutOffProvesNoOldDisk` in the simulator. The case vouch-bypasses-witness passes.

**Cost** As for bug 74. A node that is put back on 0.4.0 along with its backup can still be proven by a witness on 0.4.0.

**For the changelog** A node that had been cut off could prove another's backup to be current, which lost publishes.
