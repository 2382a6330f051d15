# A republished file took every mirror down

State: fixed

**Found by** the model that tested the fixes to takedowns, keys and recovery.

**How it showed.** Once a lifted file was published anew, every mirror gave 503 for all files until it had fetched that one.

**Cause.** The first fix for lifted files made the old entries need their content at once, and mirrors take orders ahead of content. It was never released.

**Fix.** [A store restores a file only once it has it](../restored-orders.md).

**Test.** `TestAVersionStaysWholeUntilARestoredFileHasArrived`.

**Cost.** None.

**Two sightings were this bug.** `slipway-lab faults` broke "whole" with seeds 11 and 13, on a checkout that lacked the fix. Their histories show the same 503 after the same recount. On df6f5516, just before the fix, both seeds fail again. With it each passed three runs of three.
