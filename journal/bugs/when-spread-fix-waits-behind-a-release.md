# A fix with `--when-spread` waits behind a release

State: fixed

**Found by** a model that tested stages on 0.6.0.

**How it showed.** While a large release was spreading, a fix of two bytes exited 6 with "0 bytes to go".

**Cause.** Mirrors fetched whole stages in the order of their names, and a new stage waited for the job under way.

**Fix.** Another stage restarts the job, which takes the one with the least left first.

**Test.** `TestASmallStageOvertakesALargeOne` in `internal/mirror`.

**Cost.** A restart scans the large stage again.
