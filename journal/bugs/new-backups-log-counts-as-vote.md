# `recover` counts a backup's log as a vote

State: fixed

**Found by** a model's reading of the code, and then shown in a simulated cluster.

**How it showed** A backup and one survivor of three made a majority, so the survivor's last entry kept its number with no sign of its commit. The lost nodes may have given that number to other content.

**Cause** The rule assumed that the disks were current, and only a log that a start had found to be old was left out.

**Fix** A folder that [is a copy](025-one-node-backup-reuses-numbers.md) is no vote, unless its node is the only voter. A running survivor says so in a header of its log's reply.

**Test** `TestABackupsLogIsNoEvidenceThatAnEntryWasCommitted`, seen to fail without the fix for both kinds of node.

**Cost** A recovery on a fresh copy of a survivor's folder may [let the last numbers expire](030-acknowledged-number-lost.md), where it kept them. Their changes stay.

**For the changelog** Nothing.

## In 0.7.0

A snapshot of a whole volume passes for the node's own folder, so it still counted as a vote.

**Fix** That a log could win an election no longer keeps its numbers. An unmarked entry counts as committed only if a majority's logs have it and are still in its term, which no rollback can make false. A sole voter's log counts as before.

**Test** `TestAnUnmarkedEntryIsCommittedOnlyIfAMajorityStoredItInItsTerm`, and the row "an end beside a snapshot" of `TestWhichVersionsAreKept`, which had asserted the faulty rule.

**Cost** If two logs of three survive, and only one has the last version, its number expires unless some root or checkpoint shows it. Its changes stay.
