# One damaged file stops a left-behind node's tar

State: open

**Found by** a model that tested this release's fixes.

**How it showed.** One unreadable file, even an old one, left no tar, and advice that nobody could follow.

**Cause.** `dropped.History.Save` gives up at the first unreadable object.

**Fix.** None yet. To try: leave that file out, and name it.

**Test.** None yet, beyond the tester's script.

**Cost.** None.
