# The record showed a lift that nobody gave

State: fixed

**Found by** a model that tested the operator's tools. It was never released.

**How it showed.** Once a lifted file was published again, `log --all` had a lift of the newest order, with no author, even if that order was in force.

**Cause.** To mark an order as restored changes the orders' serial. The record took any such change that was no takedown for a lift.

**Fix.** That mark is the origin's own housekeeping, and isn't recorded.

**Test.** `export_restored.txt`, seen to fail without the fix. The tester's script passes.

**Cost.** None.
