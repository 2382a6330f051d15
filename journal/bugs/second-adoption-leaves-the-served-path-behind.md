# A second adoption leaves the served path behind

State: fixed, and in no release

**Found by** a model that tested the fixes of 0.7.0.

**How it showed.** A path that one export had adopted was adopted into another. That exited 0, but the path stayed on the old version, with taken-down files.

**Cause.** [Another export's tree stays in place](export-repair-puts-another-version-under-a-pinned-url.md), and the path was a symlink to it.

**Fix.** By a model. Such a path is refused, with advice.

**Test.** `TestAPathThatAnotherExportHasAdoptedIsRefused`, seen to fail without the fix. The tester's script now stops at that refusal.

**Cost.** The operator repoints the symlink.
