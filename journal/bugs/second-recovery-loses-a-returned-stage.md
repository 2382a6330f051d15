# A second recovery loses a returned stage

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** The origin's one disk died before the stage landed. The mirror never offered its version again.

**Cause.** It let go once the version was staged, but a stage is on no mirror.

**Fix.** It keeps the version until the stage has ended, and offers it to each later recovery. See [the design](../returns.md).

**Test.** `TestAMirrorKeepsAReturnedVersionUntilItsStageHasLanded`

**Cost.** The mirror's disk holds those versions while the stage is open.
