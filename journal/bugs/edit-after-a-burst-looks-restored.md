# An edit after a burst looks like a restore

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** After 40 quick versions and a checkout, an edit back to earlier content beside a touched file exited 3.

**Cause.** The checkout dated the file in the future, so `backdates` took the fresh edit for an older file.

**Fix.** A file that was modified after the record saw its predecessor is no older one. That alone would pass an older checkout's file from the same burst, so the time must also have a fraction of a second, which a checkout's never has.

**Test.** `edit_after_burst.txt`, seen to fail without the fix.

**Cost.** None. A disk that keeps only whole seconds still gets the refusal.
