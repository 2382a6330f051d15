# A dry run compares every tag with the head

State: fixed

**Found by** a model that aged an origin at its users' sizes, on 0.8.0.

**How it showed.** With 365 tags of 50,000 files that had since changed, a dry run took 37 s, and eight of them held up a fix for as long.

**Cause.** For an estimate of bytes, each version that only a tag keeps was compared with the head in full, again after every publish.

**Fix.** Each is compared with the next, once. The last is compared with the head, and from then on each head with the one before. Each set stops at 2 million objects, past which the estimate is too low.

**Test.** `TestADryRunReadsEachTagOnce` in `internal/origin`, and `TestADryRunCountsWhatOnlyATagKeeps` in `e2e`.

The first dry run after a restart, or after a tag is deleted, still reads every tag's changes once.
