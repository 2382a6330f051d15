# Slow read errors stall a one-node origin for long after they end

State: open (no fix has been tried)

**Found by** a model's independent test of the fixes to the store.

**How it showed** After 35 s in which each read took a second to fail, a one-node origin refused publishes for over 100 s.

**Cause** `Store.Reread` rests for ten times as long as it took, with no cap.

**Fix** None has been tried.

**Test** None in the project yet. The tester's case shows it on the real programs, and passes without its trigger.
