# A takedown that is run again erases a mended file that was staged anew

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** A staged file was taken down and out, and the rest landed. A mended one was staged, and the same command erased it.

**Cause.** [The guard](repeated-takedown-erases-a-mended-file.md) looked only at retained versions and open revisions.

**Fix.** The state keeps the path of each order. A bare path is refused for as long as an order that was given for it is in force.

**Test.** `TestATakedownThatIsRunAgainSparesAFileThatWasStagedAnew`. The case failed before, and passes.

**Cost.** A path in the snapshot for each order. Those of earlier releases, and those that a recovery takes from mirrors, have none, and are guarded only while their versions are retained.
