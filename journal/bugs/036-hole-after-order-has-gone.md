# 36. A mirror offers a version with a hole, after the order that made it is gone

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** After a recovery that dropped an order, a mirror gave 503 for that file for good, and reported nothing.

**Cause** The store's withdrawals only ever grew, while the orders could be replaced.

**Fix** The withdrawals follow the orders. One that goes causes a [recount](../recounts.md), and the file is fetched again as any lost one is.

**Test** `TestAFileIsWantedAgainOnceItsOrderHasGone`, seen to fail without the fix. The case passes.

**Cost** The versions that list the file aren't offered until it is back.

**For the changelog** A mirror now fetches a file again once the order against it has gone.
