# A full mirror gives up a target that would fit

State: fixed

**Found by** a model's independent test of the fix for bug 78, which caused it. No release has it.

**How it showed** A mirror on version 4 waited for an expiry to make room for 5. When 6 came it moved to that, which never fitted beside 4, and stayed on 4 for good.

**Cause** A full mirror always took the newest version.

**Fix** It measures both versions against the one that it serves (`fitsSooner`). It moves only if the newest needs no more room beside that one, or has fewer
bytes left to fetch. The measuring stores nothing, so it works on a full disk. A full mirror also saves its target, so that a restart keeps it.

**Test** `TestAFullMirrorKeepsATargetThatWillFit`, seen to fail without the fix, with and without a restart. `TestAFullMirrorTakesALargerVersionThatItStillHolds`
and `TestAFullMirrorCountsNoRoomForCopiesOfWhatItServes` hold the other side. The tester's script and the five cases of bug 78 pass.
`TestAMirrorTakesASmallerStepWhenTheNewestCannotFit` passes since the mirror [tries other versions](new-full-mirror-keeps-target-that-never-fits.md).

**Cost** A full mirror reads the served version's manifest once for each newer version that it weighs, and keeps eight bytes for each object meanwhile.

**What failed, and wrong guesses** Comparing only the bytes left to fetch would not do: a mistake that misses by a megabyte has fewer left than its revert with
one new package, though dropping the mistake makes room for that.

**For the changelog** Nothing beyond bug 78.
