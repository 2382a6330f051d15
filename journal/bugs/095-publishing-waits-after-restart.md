# 95. Publishing waits after a restart: the mark's file was deleted, or two members never started

State: fixed

**Found by** a model that tried other systems' public bug reports on 0.4.0, and the project's own journal.

**How it showed** With their marks deleted under them, restarted nodes were unproven. After two `member add` and a power cut, all three voters waited for the two newcomers.

**Cause** The mark was written to a file that stayed open. Two silent learners might both have been promoted behind one voter's back, with the other two on backups.

**Fix** The mark, and its folder, are made again at each write. Learners that are added together, while every voter is up, are guarded: each gets its vote only when all
voters have stored the change before. Then one intact voter would know, and nobody need wait. See [the design entry](../old-evidence.md).

**Test** `TestADeletedMarkIsWrittenAgain`, `TestTwoMembersThatNeverStartedBlockNobody` and `TestTwoLearnersDoNotBothGetVotesBehindAVotersBack` fail on 0.4.0. `TestTwoSilentNewcomersAreWaitedFor`
passes unchanged. The cases mark-deleted-while-running and two-unstarted-members-stall pass.

**Cost** If a voter dies between two adds and their promotions, those wait until it is back or removed. Publishing goes on, and `status` says so. Two that were added beside a missing voter, or one on 0.4.0, are still waited for after a power cut.

**For the changelog** Deleting a running node's mark, as systemd's `RemoveIPC` can, no longer costs its next restart. Two added members that haven't started no longer hold up the origin after a power cut.
