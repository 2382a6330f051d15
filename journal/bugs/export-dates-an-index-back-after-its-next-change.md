# An export dates an index back at its next change after a recovery

State: fixed

**Found by** a model that checked recorded histories against the promises.

**How it showed.** The lost versions' times had run ahead. The export dated the recovered index after them, and the next one before, so a client got 304.

**Cause.** Only the step across the recovery looked at a file's time in the export. Later steps log the published difference alone.

**Fix.** While any file is dated after the version, each update compares with the log, and dates a changed file after its last time. Changing the dating alone, as first tried, did nothing.

**Test.** `TestAChangeIsLaterThanTheTimeThatARecoveryGaveItsPath`

**Cost.** Those updates read the whole listing, for as long as the lost times were ahead.
