# An export dates a restored file back after a recovery

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** A file that was taken down across a recovery, and then restored, came back dated before the lost version's file at that path.

**Cause.** A withheld file isn't redated at a recovery, and its return passed for no change.

**Fix.** By a model. It is dated no earlier than the recovery when it returns.

**Test.** `TestAFileThatIsRestoredAfterARecoveryIsLaterThanTheLostOne`, seen to fail without the fix. The tester's script passes.

**Cost.** None.
