# An empty source deletes a folder of up to 10 files

State: fixed, and in no release

**Found by** a model, on the real programs.

**How it showed** A working copy of six images was emptied, as by a disk that isn't mounted. `publish` deleted all six and exited 0. 0.5.0 refuses that.

**Cause** The mass-delete guard had been [loosened](../pipelines.md#a-handful) to pass any 10 files, though they were all that there was.

**Fix** A handful passes only if the publish leaves or brings a file, in the working copy and in what it covers at the origin.

**Test** `TestAHandfulIsAMassDeleteIfItLeavesNoFile` and `TestAHandfulOfFilesIsAMassDeleteIfItLeavesNone`. Seen to fail without the fix.
