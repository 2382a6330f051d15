# Taking a file out of a stage deletes the published one

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed.** A job staged, with no base, a file that the head had already. It took that out as the manual says, and the landing deleted the other job's file.

**Cause.** The deletion was added to the stage's assertion of the head's file, which made it a deletion of that.

**Fix.** A deletion whose publisher hasn't seen the head's file only ends the stage's hold on a path that was staged as new. See [the design](../slow-publish.md).

**Test.** `TestTakingAFileOutOfAStageLeavesThePublishedOne`, `TestAStageIsASlowPublish`.

**Cost.** To delete such a file in the head, the deletion needs a `--base`. The next addition makes the stage's preview again.
