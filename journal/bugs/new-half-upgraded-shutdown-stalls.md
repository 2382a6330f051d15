# After the shutdown of a half-upgraded cluster, a majority can't start

State: fixed

**Found by** a model's independent test of this round's fixes. The fix to bug 74 caused it.

**How it showed** An upgraded node and then two on 0.4.0 were stopped. The first two were started, and waited for the third.

**Cause** This release said no farewell. The second node took the first for dead, and the third as its witness.

**Fix** A node that stops sends each peer on 0.4.0 a farewell with no witnesses, which can prove nothing (`replica/farewell.go`). Nodes on 0.4.0 still have bug 74 itself.

**Test** `TestANodeThatStopsTellsAPeerOnTheEarlierRelease` fails without the fix. Also `TestOnlyPeersOnTheEarlierReleaseGetAFarewell`. The tester's script passes.

**Cost** A stop takes up to 1 s more while a peer on 0.4.0 is slow to answer.

**For the changelog** Nothing: no release had it.

## In 0.6.0

This fix is deleted, since a node no longer runs beside 0.4.0 or reads its marks.
