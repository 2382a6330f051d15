# 108. `--once` overruns its timeout, and a seed that vanishes stops the first copy

State: fixed

**Found by** a model, while testing 0.4.0.

**How it showed** `--once --timeout 5s` took 46 s to give up on a frozen origin. A first copy failed for good once its seed folder was gone.

**Cause** The timeout was looked at only after a transfer had failed by its own rules. A seed that couldn't be opened failed every attempt.

**Fix** A run stops once nothing has come for the timeout and no source answers. A seed that has gone is logged and passed over.

**Test** `TestOnceGivesUpOnAFrozenOriginInTime` and `TestAFirstCopyGoesOnWithoutASeedThatHasGone`, seen to fail without the fix. There is no case.

**Cost** The last question to the sources can add 3 s to the timeout. While some source answers but sends no objects, the transfer's own rules still decide.

**For the changelog** `mirror --once` keeps to its timeout on a frozen origin, and a first copy goes on if its seed is removed.
