# Builders starve once a stage is prepared

State: fixed

**Found by** a model that traced a build farm's failure on a stage that was spreading.

**How it showed.** With twelve builders on a prepared stage, most waited 30 s and exited 6, "the leader is repairing its store".

**Cause.** `Objects.Extend` gave the stage's new top node to a buffering writer, and then read it from the store to add the prepared folder. So every group failed once. A retry passed only if it was the very same group, which hid the fault from every test with one builder.

**Fix.** The prepared folder is made first, and placed with the others. The leader now logs each answer of "repairing", and a test cluster that is marked `Sound` fails on that line.

**Test.** `TestBuildersGoOnAddingToAPreparedStage`, seen to fail without the fix. The case then staged 1,019 jobs with no failure.

**Cost.** None.

A writer that can load its own nodes was weighed. It would keep every node of a large preview in memory, or need a flush for each read, so the two places were mended instead.
