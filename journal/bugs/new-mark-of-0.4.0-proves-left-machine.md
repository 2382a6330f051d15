# A mark of 0.4.0 proves the disk of a machine that the node has left

State: fixed

**Found by** a model's independent test of this round's fixes.

**How it showed** A node was upgraded by moving it to a new machine, and later started, with this release, on the one that it had left. It elected a laggard, and an acknowledged publish was lost.

**Cause** A mark that was carried over had no lineage, and a boot with none is always believed.

**Fix** It continues the lineage of the last boot of that node that its log names. Any later name in a peer's log then overrules it.

**Test** `TestAnEarlierReleasesMarkProvesNothingOnceTheNodeHasRunElsewhere` fails without the fix. Also `TestABareMajorityStartsOnAnEarlierReleasesMarks`. The tester's script passes.

**Cost** On 0.4.0 every restart looks like a new lineage. So a node that restarted on 0.4.0, and was upgraded before it had stored the entry that names that boot, counts only once a
quorum has named it again. Beside a dead node, publishing then waits for that one, or for `recover`.

**For the changelog** Part of bug 3. Let a node catch up before you stop it for the upgrade.

## In 0.6.0

This fix is deleted, since a node no longer runs beside 0.4.0 or reads its marks.
