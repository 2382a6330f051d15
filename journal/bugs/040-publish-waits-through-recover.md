# 40. A publish under way skips the comparison after a recovery

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A publish that began before the origin was lost landed on the recovered one, with an index that named a lost package.

**Cause** The recovered origin took a request id from before the recovery.

**Fix** An id ends in its epoch. The leader answers an undecided one of another epoch as `incomplete`, on which publishers settle it and begin again, and so
compare. What the log does with a command is unchanged.

**Test** `TestAPublishThatWaitsThroughARecoveryComparesAgain`. Seen to fail with the fix taken out. The case publish-waits-through-recover passes.
`TestAPublisherFencesOffNodesThatWereLeftBehind` expected the old id to land, and now expects it to begin again.

**Cost** A publisher of one's own must `settle` after `incomplete`, not just upload again.

**For the changelog** A publish that waits through a recovery now compares its tree with the new head, as a later one does.
