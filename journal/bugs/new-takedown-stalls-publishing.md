# Every takedown stalls publishing

State: fixed

**Found by** a model's independent test of the fixes for bugs 1, 2 and 62.

**How it showed** With 2 million files every publish waited 12 to 28 s, and once the leader gave up the lead.

**Cause** The first fix for bug 1 recounted the whole store with writers shut out.

**Fix** A [census](../recounts.md) in the background. A second order doesn't wait for it either. The slowest publish now took 0.2 s.

**Test** `TestWritersDoNotWaitForACensus`, seen to fail without the fix. The finder's script passes.

**Cost** None.

**For the changelog** Nothing: it was never released.
