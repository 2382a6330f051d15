# A missed mirror never offers a number that the recovered log had

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** The surviving log ended in an uncommitted version 2. The acknowledged version 2, on a missed mirror, never came back.

**Cause.** The mirror went by its key's range, which covers a log's uncommitted end.

**Fix.** A mirror now asks the checkpoint whether its root led to the head, and whether all its files did. See [the design](../returns.md).

**Test.** `TestAVersionIsMissedThoughItsKeysRangeCoversIt`

**Cost.** None.
