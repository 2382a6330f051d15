# A second staged incremental tar is refused

State: fixed

**Found by** a model that read the code. Another reproduced it.

**How it showed.** One incremental tar was staged. The next exited 3, since it leaves a new file to the first.

**Cause.** The publisher compares a tar's listings with the head, and the origin refuses any name that a stage has added to it.

**Fix.** The publisher lays the stage's changes over the head, and compares the listings with that. It sends a digest of the names that the stage made come or go in the tar's folder. The origin works out the same from its preview, and has the publisher try again if the two differ.

Sending the revision's number was simpler, but every other builder's addition to the stage, in any folder, would then have cost a try.

**Test.** `TestASecondIncrementalTarCanBeStaged`.

**Cost.** A new field of the intent, `listed_on_stage`, sent only where the request was refused before. A staged incremental tar reads the stage's list of changes, and keeps about 100 bytes for each beneath its prefix.
