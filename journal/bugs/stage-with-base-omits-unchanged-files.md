# A stage doesn't hold the files that equal its publish's base

State: fixed

**Found by** a model that tested stages before their release.

**How it showed** A folder with `app` and `lib` was staged with `--base`, and the base had the same `lib`. A version deleted `lib`, and the landing succeeded without it.
So it went for an empty folder that the head had, and for the deletion of a path that it lacked.

**Cause** Only a publish with no base claimed what the head had already, for fear that each fix would conflict with a release.

**Fix** Every path that a request names is claimed, and lands as that request would if it came then. With a base that is a conflict, since somebody knowingly changed or withdrew the file.
To let a changed file stand was weighed: the release's index may give its hash. A working copy names only its changes, so fixes to its other files stand, as for any publish of it.

**Test** `TestALandingConflictsWhereItsPublishWouldOverTheSameBase`, seen to fail without the fix. `TestAFixToAFileThatAWorkingCopyLeftAloneStandsWhenItsStageLands` keeps the other half.

**Cost** A whole tree that is staged with `--base` conflicts with each fix to it, and mirrors fetch a list of all its files. `--when-spread` claims nothing, since it sends its request again.
