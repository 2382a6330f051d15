# `log` leaves out versions that a lagging origin node lacks

State: fixed

**Found by** a model's recorded load, in one of 98 seeds, and then by its script. 0.4.0 has it.

**How it showed** The only origin node that answered was at version 1, and a mirror had skipped to 4. `log` printed 4 and 1, and exited 0.

**Cause** Any origin node's 409 was taken to mean that the version was gone. A node that is behind gives 409 for all later versions.

**Fix** That answer counts only if the node has reached the version, and then still lacks it. Otherwise `log` tries again, and exits 6.

**Test** `TestHistoryTakesNoWordOfAnOriginNodeThatIsBehind`, seen to fail without the fix. The tester's script passes. No second model has tested the fix.

**Cost** Two more requests for each version that an origin node answers with 409.
