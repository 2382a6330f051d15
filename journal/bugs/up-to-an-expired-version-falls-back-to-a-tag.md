# `recover --up-to` an expired version falls back to an old tag

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** Version 1 was tagged, and 2 and 3 had expired. `recover --up-to 3` exited 0 with the content of 1, and withdrew 4, which had the last copy of their packages.

**Cause.** The check for missing versions counted the log's head as found, though it was above the limit.

**Fix.** Only versions up to the limit count, so `recover` asks, and suggests a later limit and a revert.

**Test.** `TestALimitThatHasExpiredDoesNotFallBackToATag`.

**Cost.** One more question.
