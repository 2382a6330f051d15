# A landing takes a Release's date back

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed.** A stage deleted `dists`, and the landing brought an older `Release` with exit 0.

**Cause.** The rule saw a deletion and then an addition.

**Fix.** A landing's own file is also compared with the head's.

**Test.** `TestALandingTakesNoDateBackPastItsStage`.

**Cost.** A lookup for each of those files.
