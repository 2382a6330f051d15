# Frequent publishes keep a full mirror from trying an older version

State: open (no fix has been tried)

**Found by** a model's independent test of the fixes to the store.

**How it showed** With a publish every 5 s, a full mirror on trial of a version that fits freed nothing, and stayed behind. It was seen only with a
short retention.

**Cause** Unproved. The tester suspects that `fitsSooner` puts the newest version's objects under the lease again at each failure.

**Fix** None has been tried.

**Test** None in the project yet. The tester's case shows it on the real programs, and passes without its trigger.
