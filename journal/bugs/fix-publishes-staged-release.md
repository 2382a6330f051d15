# A fix from a working copy publishes what that has staged

State: fixed

**Found by** a model that tested stages independently, before their release.

**How it showed** After `publish tree --stage f43`, the manual says to publish fixes as usual. `publish tree` then made the whole release public along with the fix.

**Cause** The record doesn't take staged changes, since they may never land. So every later scan finds them.

**Fix** A working copy remembers the stages that it has added to. While one is open, it refuses a change that waits there, and any file at a new path that does.
To leave them out silently could publish an index without its packages.

**Test** `TestAFixFromAWorkingCopyLeavesWhatThatHasStagedUnderEmbargo`, seen to fail without the fix.

**Cost** Such a copy reads the stage's list at each publish, and once more after the stage has ended.

**Later** [The guard had gaps](staged-changes-guard-has-gaps.md), and was replaced.
