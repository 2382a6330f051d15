# A restart forgets the disk check

State: fixed

**Found by** a model that tested the check before 0.7.0.

**How it showed.** A quick restart during the read that follows a reboot ended it, and `status` showed nothing amiss.

**Cause.** Only the lack of a mark called for the check, and the mark comes long before its end.

**Fix.** The store's metadata says that a check is owed until one has ended. One that fails is tried again.

**Test.** `TestADiskCheckIsOwedUntilItHasEnded`.

**Cost.** It begins again from the start.
