# Stamps that have run away have no way back

State: open

**Found by** a model that read the code.

**How it showed.** After most clocks were in the future, every later file is dated there.

**Cause.** Stamps never fall: conflicts and `If-Modified-Since` depend on that.

**Fix.** The state now refuses a stamp that is an hour beyond both the logged clock and the head's (`TestAnAbsurdStampIsRefused`). The way back is not built: it must rewrite every entry's stamp, end all older bases, and get past mirrors and stock tools that hold later times.

**Test.** `TestKnownStampsComeBackOnceTheClocksAreRight`

**Cost.** None.
