# `recover` ends a key early when stamps have run ahead

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** After 150 quick publishes of one path, a key that was granted for 100 s was ended for good by a recovery one second later.

**Cause.** The recovery took its version's stamp for the time.

**Fix.** It goes by the clock. A key that expires is suspended by a recovery in any case, and its countdown goes on. A recovery that 0.6.0 logged keeps its effect.

**Test.** `TestARecoveryEndsNoKeyByAStamp`.

**Cost.** None.
