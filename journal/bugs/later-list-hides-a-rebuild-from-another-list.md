# A later list hides a rebuild from another list

State: fixed

**Found by** a model that tested the latest fixes.

**How it showed.** One architecture's job staged a rebuild with its own list. Another's staged list landed with the old hash.

**Cause.** A revision that changed any list was taken to answer for all.

**Fix.** That now holds only for a list that can't be searched.

**Test.** `named_old_hash.txt`, seen to fail without the fix.

**Cost.** None.
