# Two wrong clocks of five leave every later time in the future

State: fixed

**Found by** a model's check of a record of clients' requests under faults. In 0.4.0 [one wrong clock](057-clock-jump-stays-in-stamps.md) is enough.

**How it showed** Two of five clocks were a year ahead, and the leader and one more node died. After one publish, and with every clock set right, new files were still dated a year ahead.

**Cause** The new leader took the median of the clocks that it had read, not of the members.

**Fix** A clock that has not been read counts as early. So a time is used only if a majority of all voters have reached it, or else it is the earliest known.

For up to 5 s after a sole voter gets its first peer, it has no reading of that peer, and goes by its own clock and the publisher's, as it did before.

**Test** `TestTwoWrongClocksOfFiveMoveNoStampWhileTwoNodesAreDown`, seen to fail without the fix. The tester's script passes.

**Cost** With only a bare majority read, one slow clock makes a stamp early, though still later than the last. That was already so with three nodes, and it passes.

**For the changelog** Covered by that of bug 57.
