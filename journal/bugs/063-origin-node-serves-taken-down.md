# 63. An origin node goes on giving a taken-down file

State: fixed (the restarted mirror has its own entry)

**Found by** a model's independent test of 0.4.0 (the follower), and the project's own journal (the node on 0.3.0).

**How it showed** A follower with a full disk or a slow link gave the file for as long as an earlier entry waited. A node that was down during the order, and
came back on 0.3.0, gave it for good.

**Cause** Orders came only through the log, behind every fetch. And the command refused only for an old node that answered.

**Fix** Each node asks the other members for their orders' serial once a second, whoever leads, and fetches newer ones (`orderWatcher`). A node that has just
started answers no reader until its first round is over. A takedown needs the log's `Upgrade` entry, which is proposed only when every member answers on a later
release.

**Test** `TestAFollowerThatIsStuckOnAnEntryTakesTakedowns` and `TestANodeThatWasDownDuringATakedownNeverGivesTheFile`, seen to fail without the fix.
`TestASilentMemberCountsAsOldUntilTheLogSaysOtherwise` tests the new check alone. The cases backlogged-follower-ignores-takedown and old-origin-node-serves
pass.

**Cost** One small call a second between each pair of nodes, with a new field that 0.4.0 ignores. A node that starts beside a silent member answers 503 for up
to a second more. In the middle of an upgrade from 0.3.0, a takedown is refused until a dead member is started or removed.

**What failed, and wrong guesses** The leader's reply to a follower's sync call could have carried the serial, but a follower with no leader, or with one on
0.4.0, would have missed it.

**For the changelog** An origin node that was behind went on serving a taken-down file. A takedown is now refused until every member has been seen on 0.4.0 or
later.
