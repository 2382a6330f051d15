# A landing overtakes a `stage remove`

State: fixed

**Found by** a model that read the origin's core.

**How it showed.** The take-out was saved first, with exit 0, and the landing still published the file.

**Cause.** The leader looked for take-outs in the applied state, and a stage's entries don't wait for the sequencer.

**Fix.** A landing's entry names the last revision that the leader has read, and is stale if a later one may take a file out. Other additions don't make it stale.

**Test.** `TestATakeOutThatRacesALandingDeletesNothing` now checks the order in the audit log, which 0.8.0 got wrong at 3 of 40 lags.

**Cost.** A field in the log, from cluster version 7.
