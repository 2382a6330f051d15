# A revert that no server kept is undone by a recovered stage

State: open

**Found by** the model that fixed [a recovered stage that undoes a revert](recovered-stage-undoes-a-revert.md), by reading.

**How it showed.** It was not run. A staged new file is also published and reverted after the last backup. The origin is lost, and no mirror has either version, only a later one. The stage is resumed, and lands the file.

**Cause.** Nothing that survives tells that history from one in which the path was never touched.

**Fix.** None. Refusing every new file after such a gap was built. Mirrors skip versions as a matter of course, so the drill `backup-folder` then had all its stages refused, and the only way on was `--overwrite`.

**Test.** `TestKnownARevertThatARecoveryHasNoTraceOfIsNotUndone`.

**Cost.** None.
