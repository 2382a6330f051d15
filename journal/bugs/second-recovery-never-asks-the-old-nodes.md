# A second recovery never asks the first one's old nodes

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** After a second recovery from a backup, an old node waited for ever.

**Cause.** Their addresses were only in the log.

**Fix.** Backups have them, and what has returned. A node that still isn't called writes a tar.

**Test.** `TestASecondRecoveryStillAsksTheFirstOnesOldNodes`

**Cost.** None.
