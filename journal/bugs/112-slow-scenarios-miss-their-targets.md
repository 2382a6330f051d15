# 112. `slow outlast` and `slow first-copy` miss their limits on some seeds

State: only slow; no promise is broken, and the limits are unchanged

**Found by** a model's runs of `slipway-lab slow`.

**How it showed** Run again on seed 8102, `outlast` still carries 1.17 times the tree plus its changes, for a limit of 1.1. `first-copy` took 1.085 times its floor there,
and has taken 1.105 on seed 2001. In every run the copy ended, every file was right and the mirror caught up, which is what is promised.

**Cause** Changes replace files that the mirror has already fetched: 19 MB of 84 on that seed. Apart from those it carried 1.07 times the tree. A file's age is all that a mirror
knows of its future. See [skip-ahead](../skip-ahead.md).

The simulated copy at 0.5 Mbit/s has the same cause. Its limit was once 1.15 times the floor, and it takes 1.152, or 1.154 with kills.

**Fix** None.

**Test** `TestFirstCopyAtHalfAMegabitMeetsItsTarget` has the first limit again, and is expected to fail. `TestFirstCopyEndsNearItsFloor` still holds it to 1.155.

**What failed, and wrong guesses** Twice as many classes of age gave 1.150, and 1.153 with kills. Four times as many passes gained nothing more. Neither was kept.
