# A copy that is run again is refused for its source

State: fixed

**Found by** a model that recorded a fault run.

**How it showed.** `cp b e --base N --overwrite` lost its reply, and `b` then changed. The rerun blamed later versions for changing `e`.

**Cause.** The dry run that asks whether the head still has the changes had no base, and so copied from the head.

**Fix.** It copies from the request's base. A move is left as it was, since its source is gone.

**Test.** `TestAnInterruptedCopyFromABaseStandsThoughItsSourceHasChanged`, seen to fail without the fix.

**Cost.** If that base has expired, the rerun says so.
