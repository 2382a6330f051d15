# A mirror's slow clock ends the late week

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** A takedown that turned up seconds after a recovery was ignored.

**Cause.** The week counted from the recovery's stamp, which follows the slowest server.

**Fix.** It counts from the recovered origin's first entry. Running time was the other choice, but an idle origin counts none, so the retired key would have kept its power for good.

**Test.** `TestTheLateWeekBeginsWhenTheOriginRuns`

**Cost.** None.
