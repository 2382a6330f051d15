# `--keep-times` forgets expired versions while the first is retained

State: fixed

**Found by** a model that read the code for what [tags](../tags.md) would break.

**How it showed** With version 1 tagged, a folder was filled and emptied, and those versions expired. `publish --keep-times` then gave a file there a time from 2001, so a stock tool would keep the file that it had.
In 0.5.0 a reader's hold on version 1 should have the same effect, for one retention at most. That wasn't tried.

**Cause** The permanent record was skipped if the oldest retained version had no parent.

**Fix** It is skipped only if every number up to the head is retained.

**Test** `TestATagOnTheFirstVersionHidesNoHistory`.
