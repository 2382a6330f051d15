# The curl and rclone recipes can fail for ever on what an earlier run left

State: fixed

**Found by** a model's independent test of the fixes for 0.4.0.

**How it showed** curl got 416 for a download that was already whole. rclone couldn't turn a file into a folder.

**Cause** Neither state was thrown away or finished.

**Fix** The curl recipe checks before it downloads. rclone deletes first. A folder with a colon in its name, which rclone can't list, still fails the
check, and the manual says so.

**Test** `TestARecipeGetsPastWhatAnEarlierRunLeft`. Seen to fail without the fix.

**Cost** None.

**For the changelog** Covered by the lines of bugs 32 and 33.
