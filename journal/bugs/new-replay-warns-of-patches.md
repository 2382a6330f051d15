# A node that starts warns that patches failed

State: fixed

**Found by** a model that read the logs of its fault tests. 0.4.0 has the same warning.

**How it showed** Origin nodes logged "making a patch failed" up to a hundred times after a start.

**Cause** Replaying the log begins a patch for each version, even one whose objects have long been freed.

**Fix** An object that the store doesn't have is no cause for that warning. A damaged or lost one, or a full disk, still is.

**Test** `TestAVersionThatHasGoneIsNoCauseForAWarning`, seen to fail without the fix.

**Cost** None.

**For the changelog** An origin node no longer warns of failed patches as it starts.
