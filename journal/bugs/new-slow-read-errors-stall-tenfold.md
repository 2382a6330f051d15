# Slow read errors stall a one-node origin for long after they end

State: fixed

**Found by** a model's independent test of the fixes to the store.

**How it showed** After 35 s in which each read took a second to fail, a one-node origin refused publishes for over 100 s.

**Cause** `Store.Reread` rested for ten times as long as it took, with no cap.

**Fix** It rests for 20 s at most. So that a disk with many bad sectors still gets its rest, it takes the objects in random order, and stops once failed reads have taken a second.

**Test** `TestSlowReadErrorsStallNothingLongAfterTheyEnd`, seen to fail without the fix. On the real programs the damage outlasted such an outage by over 100 s before the fix, and by 5 s after it.

**Cost** A bad sector that takes over 2 s to fail, and that no peer can make up for, is read more often. An object that recovers among many such sectors is found later, unless a reader asks for it.

**What failed, and wrong guesses** The stall didn't show with larger files: compaction was still checking their pack when the outage ended, and cleared the flags.

**For the changelog** Nothing: it was never released.
