# `recover` counts a backup's log as a vote

State: fixed (but for a snapshot of a whole volume, which passes for the node's own folder)

**Found by** a model's reading of the code, and then shown in a simulated cluster.

**How it showed** A backup and one survivor of three made a majority, so the survivor's last entry kept its number with no sign of its commit. The lost nodes may have given that number to other content.

**Cause** The rule assumed that the disks were current, and only a log that a start had found to be old was left out.

**Fix** A folder that [is a copy](025-one-node-backup-reuses-numbers.md) is no vote, unless its node is the only voter. A running survivor says so in a header of its log's reply.

**Test** `TestABackupsLogIsNoEvidenceThatAnEntryWasCommitted`, seen to fail without the fix for both kinds of node.

**Cost** A recovery on a fresh copy of a survivor's folder may [let the last numbers expire](030-acknowledged-number-lost.md), where it kept them. Their changes stay.

**For the changelog** Nothing.
