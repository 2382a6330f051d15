# A restart forgets the stopped mirrors, and stops publishing

State: fixed

**Found by** a model that read the origin's core.

**How it showed.** Beside a dead voter, a restart of the other two made ten cleanly stopped mirrors look like a cut.

**Cause.** The fleet's names were saved, but not who had stopped.

**Fix.** Both are.

**Test.** `TestARestartForgetsNoMirrorThatStoppedCleanly`

**Cost.** None.
