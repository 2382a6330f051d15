# 82. One publisher crashes the leader with a nested chunk list

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A chain of 1.5 million chunk lists overflowed the leader's stack.

**Cause** The transfer's walker was given a tree that nothing had checked, and had no limit on depth.

**Fix** The walker, the survey and the prefetcher stop at the depth at which a seal does.

**Test** `TestAWalkStopsAtANodeThatIsNestedTooDeep`, seen to fail without the fix. The case passes.

**Cost** None.

**For the changelog** A publisher could crash the leader with a malformed chunk list.
