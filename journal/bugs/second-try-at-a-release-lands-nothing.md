# A second try at a release lands nothing

State: fixed

**Found by** a model that tested the guides as a release engineer.

**How it showed** After release-day.md's revert, following the guide again with a rebuilt package exits 0 at every step (one warning), prints the reverted version and passes `status --wait`, but nothing lands.

**Cause** With no revision given, any landing of that stage's name passed for a repeat.

**Fix** A repeat exits 10 if the stage has revisions now.

**Test** `rerun.txt`.

**Cost** A true rerun exits 10 too once builders have staged more. One that names its revision doesn't.
