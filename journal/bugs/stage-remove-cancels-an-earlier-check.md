# `stage remove` cancels an earlier check

State: fixed

**Found by** a model that read the origin's core.

**How it showed.** A path was staged by mistake and taken out. A later change to it broke an earlier revision's `--check`, which landed.

**Cause.** Any path that a later revision had named was excused.

**Fix.** Only one that the stage held at the condition's revision, and that has been taken out since, is.

**Test.** `staged_conditions_outlast.txt`, which fails on 0.8.0. The case failed before, and passes.

**Cost.** None.
