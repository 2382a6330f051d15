# A forgotten request loses its receipt, and lands twice

State: fixed

**Found by** a model that tested the origin's core.

**How it showed** A tar publish without --id is killed after landing and then reverted; 20,000 decisions later its builder publishes another tar and reruns the job, which exits 0 and brings the reverted package back.

**Cause** Another job deleted the receipt when the origin no longer knew its outcome.

**Fix** The receipt stays, marked as unknown, and its job is refused until it has an id.

**Test** `TestAForgottenRequestKeepsItsReceipt`.

**Cost** A small file stays if the job is never run again.
