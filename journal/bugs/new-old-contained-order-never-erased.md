# An order that 0.4.0 gave for a contained file is never completed

State: fixed

**Found by** a model's independent test of the fixes for bugs 1, 2 and 62.

**How it showed** After an upgrade and the container's takedown, every server had complied and still gave the file by hash.

**Cause** The first fix for bug 62 passed over 0.4.0's orders.

**Fix** They are [replaced](062-erasure-never-finishes.md) like any other.

**Test** `TestAnOrderForAContainedFileIsReplacedOnceItsContainerIsTakenDown`, seen to fail without the fix. The finder's script passes.

**Cost** As for bug 62.

**For the changelog** See bug 62.
