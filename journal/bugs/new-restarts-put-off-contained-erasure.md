# Restarts put off the erasure of a contained file

State: open (no fix has been tried)

**Found by** a model's independent test of the fixes to the store. 0.4.0 never erases such bytes.

**How it showed** An origin that was restarted more often than every 1.25 retentions never replaced the order, and kept and gave the bytes.

**Cause** The wait is counted in memory.

**Fix** None has been tried.

**Test** None in the project yet. The tester's case shows it on the real programs, and passes without its trigger.
