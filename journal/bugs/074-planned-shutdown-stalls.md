# 74. After a planned shutdown, a majority on its own disks can't publish

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** Three nodes were stopped in turn, and two were started again. They waited for the third.

**Cause** The second to stop took the third as its witness, and its own mark then counted only once that one had answered.

**Fix** Witnesses are deleted, so a mark always counts. No design keeps both this and an unattended reboot beside a dead node: see [the design entry](../old-evidence.md).

**Test** `TestAnyMajorityStartsAfterAPlannedShutdown` fails on 0.4.0. The cases planned-shutdown-needs-every-node, tick-during-shutdown and dead-witness-stalls-majority pass.
The two tests of planned reboots at a bare majority now expect the status to offer a vouch, and give it. `TestANodeThatWasCutOffProvesNoOldDisk` replaces four scripts about witnesses.

**Cost** **A planned reboot that leaves no proven majority, as beside a dead node, now needs one `member vouch`.** `status` gives the command.

**What failed, and wrong guesses** Deleting the farewell made `status` show a stopped node as a follower for 1.5 s. A closed stream now makes a member unreachable at once.

**For the changelog** After the origin's nodes are stopped, any majority can start again. In return, rebooting a node while another of three is down needs `slipway member vouch`, even if the reboot was planned: add that to any runbook.
