# A node with another history gives a taken-down file by its hash

State: fixed

**Found by** a model's independent test of this round's fixes. It came with the fix that keeps forks apart: 0.4.0 answers 451.

**How it showed** A node that had stopped as a fork answered `/objects/HASH` with a file that the cluster took down afterwards.

**Cause** A fork gets none of the cluster's orders, and requests by hash don't ask whether a node may answer.

**Fix** Its public port answers 503 to every request by hash. The bytes stay on its disk until the admin sets the folder aside.

**Test** `TestANodeWithAnotherHistoryGivesNothingByHash`, seen to fail without the fix. The tester's script passes.

**Cost** None.

**For the changelog** Nothing: no release has it.
