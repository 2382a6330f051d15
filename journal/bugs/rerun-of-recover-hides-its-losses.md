# An interrupted `recover` never named its losses

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** It was killed while it waited for silent nodes, and run again. Neither run named a lost revision of a stage, or a deleted tag.

**Cause.** The report came last, and the second run planned from the log that the first had written.

**Fix.** By a model. A run saves its losses in the data folder before it replaces the log. The next run prints them too, if it starts from that log.

**Test.** `TestTheRerunOfAnInterruptedRecoveryNamesItsLosses` in `e2e`, seen to fail without the fix.

**Cost.** None. The file is deleted just before the report is printed, so a kill in that moment still hides them.
