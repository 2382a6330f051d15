# `stage remove` of one file takes its neighbours out

State: fixed

**Found by** a model that ran random histories of stages with folders against a checker of its own.

**How it showed.** A folder's deletion was staged, a version added to that folder, and builders did too. Taking one of their files out took all of them. No release had this.

**Cause.** [Taking deletions out](stage-remove-refuses-a-staged-deletion.md) also took out that of each folder above, by deleting it from the preview with all that it held.

**Fix.** That is done only for a staged deletion, and the folder is staged again instead.

**Test.** `staged_take_out_deletion.txt`. The case failed before, and passes.

**Cost.** If the head has lost that folder too, the stage makes an empty one.
