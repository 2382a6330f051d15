# 58. A conflict on very long paths says "try again"

State: fixed (the other cases of 58 have their own entries)

**Found by** a model's independent test of 0.4.0.

**How it showed** A tar that conflicted on 100 paths of 4,000 `&` retried until its timeout, and exited 6.

**Cause** The refusal went into the log with each path twice, at six bytes a character, and passed an entry's limit. The gateway turned that error into `retry`.

**Fix** The entry has the paths once, which always fits. An entry that is too large is a final error.

**Test** `TestAConflictOnTheLongestPathsIsAConflict`, seen to fail without the fix. The case long-conflict-exits-6 passes.

**Cost** None.

**For the changelog** A conflict on many very long paths now exits 3.
