# `watch` skips a version that has expired

State: fixed

**Found by** a model that tested the faults that the journal and manual record on 0.6.0.

**How it showed.** A job that was down for longer than the retention never ran for some versions, though its recipe misses none.

**Cause.** `watch` warned and went on.

**Fix.** It exits 5, and names the `--after` that goes on without them. So no new flag is needed.

**Test.** `TestWatchFailsOverAVersionThatExpiredUnreported` in `e2e`.

**Cost.** Such a job now needs its operator, and so does `--after 0` once version 1 has expired.
