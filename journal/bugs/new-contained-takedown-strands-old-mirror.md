# A contained file's takedown strands mirrors on 0.4.0

State: fixed

**Found by** a model's independent test of the fixes for bugs 1, 2 and 62.

**How it showed** Once its container was taken down too, such a mirror never synced.

**Cause** New stores erased the file on an order that named no object. To 0.4.0 that means that its entries still need it.

**Fix** Such an order erases nothing, as in 0.4.0, and is [replaced](062-erasure-never-finishes.md) by one that names the objects.

**Test** `TestAnOrderForAContainedFileIsReplacedOnceItsContainerIsTakenDown`, seen to fail without the fix. The finder's script passes.

**Cost** As for bug 62.

**For the changelog** Nothing: it was never released.
