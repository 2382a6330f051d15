# `--overwrite` of a file deletes the excluded paths of a folder that has replaced it

State: fixed

**Found by** a model's random histories, in an independent test of this round's code. 0.4.0 has it too.

**How it showed** A copy deleted or edited a file that others had made a folder, with excluded paths in it. `publish --overwrite` exited 0, and those were gone.
A trial then showed the same of a file in a tar, or in a folder with `--base`.

**Cause** Only the paths that the record had as folders were searched for excluded ones.

**Fix** It goes by what the head has at each path, for every kind of source. A folder that `--delete` names still goes whole.

**Test** `TestOverwritingAFileThatHasBecomeAFolderDeletesNothingExcluded` and `TestAFileFromNoWorkingCopyReplacesNoFolderWithExcludedPaths`, each seen to fail without the fix. The tester's script passes.

**Cost** A tar or a folder that may overwrite has its files [looked for in the head](new-replaced-folder-loses-excluded.md). So does `--overwrite` in a working
copy, after a conflict.

**For the changelog** `publish` with `--overwrite` or `--base` now exits 3 if a file of yours would replace a folder that has excluded paths.
