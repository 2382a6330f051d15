# A second staged incremental tar is refused

State: open

**Found by** a model that read the code. Another reproduced it.

**How it showed.** One incremental tar was staged. The next exited 3, since it leaves a new file to the first.

**Cause.** The publisher compares a tar's listings with the head, and the origin refuses any name that a stage has added to it.

**Fix.** None was built. The publisher would have to compare with the stage, and tell the origin which revision it saw, which changes the protocol. The refusal loses nothing and names the way on, a plain tar.

**Test.** `TestKnownASecondIncrementalTarCanBeStaged`.

**Cost.** None.
