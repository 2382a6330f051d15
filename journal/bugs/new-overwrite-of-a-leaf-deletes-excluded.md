# `--overwrite` of a file deletes the excluded paths of a folder that has replaced it

State: fixed

**Found by** a model's random histories, in an independent test of this round's code. 0.4.0 has it too.

**How it showed** A copy deleted or edited a file that others had made a folder, with excluded paths in it. `publish --overwrite` exited 0, and those were gone.

**Cause** Only the paths that the record had as folders were searched for excluded ones.

**Fix** It goes by what the head has at each path.

**Test** `TestOverwritingAFileThatHasBecomeAFolderDeletesNothingExcluded`, seen to fail without the fix. The tester's script passes.

**Cost** After a conflict, `--overwrite` looks up each changed path in the head.

**For the changelog** `publish --overwrite` now exits 3 if a file of yours would replace a folder that has excluded paths.
