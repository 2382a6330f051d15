# Recover drops a fork's other side

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed** A mirror held an acknowledged version beneath the other history's head. `recover` reported the fork, and neither saved that version nor asked.

**Cause** It didn't list a server whose newest root was in the log, and exported only the roots that it had.

**Fix** From the first number with two contents, every server is asked for the roots that checkpoints name. A history that nobody gives needs `--without acknowledged-versions`.

**Test** `TestTheOtherSideOfAForkIsSavedOrAskedAbout`.

**Cost** Up to 30 s more for each server after a fork. The Go test covers the question; the search was checked only with real processes.
