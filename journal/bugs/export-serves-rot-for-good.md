# Export serves rot for good

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed** An export serves a damaged file with 200 after a restart, links it into each new tree, and never says so.

**Cause** internal/read/export/build.go links files from older trees, and nothing reads them again.

**Fix** By a model. `--follow` scrubs at its start and weekly, and fetches damaged files again. Single runs don't.

**Test** `TestAFollowerMendsARottenFile`, which fails on 0.6.0.
