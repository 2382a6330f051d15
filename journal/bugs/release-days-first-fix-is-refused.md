# The first fix after release day is refused

State: fixed

**Found by** a model that tested the fixes of 0.7.0.

**How it showed.** The guide said to check out only before deleting a file. `createrepo_c` always deletes some, so every first fix exited 3.

**Cause.** A folder that was only staged has no record.

**Fix.** The guide has the folder checked out once the release lands.

**Test.** None of its own. The tester's script passes with that step, which is its control.

**Cost.** None.
