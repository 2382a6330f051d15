# --when-spread is refused because its base has expired

State: fixed

**Found by** a model that read the journal, which admitted it.

**How it showed.** It waited for the mirrors for longer than the retention, and then exited 5.

**Cause.** Nothing read the base meanwhile.

**Fix.** It holds its base while it waits.

**Test.** `TestWhenSpreadHoldsItsBaseWhileItWaits`.

**Cost.** The base stays on disk for longer. No hold goes beyond twice the retention, so a longer wait still exits 5.
