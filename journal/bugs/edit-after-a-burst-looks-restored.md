# An edit after a burst looks like a restore

State: open

**Found by** a model that tested this release's fixes.

**How it showed.** After 40 quick versions and a checkout, an edit back to earlier content beside a touched file exited 3.

**Cause.** The checkout dated the file in the future, so `backdates` took the fresh edit for an older file.

**Fix.** None yet. To try: compare with the lesser of the recorded time and the checkout's.

**Test.** None yet, beyond the tester's script.

**Cost.** None.
