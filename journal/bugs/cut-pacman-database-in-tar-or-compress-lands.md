# A cut pacman database in tar or compress landed

State: fixed

**Found by** a model that compared the origin's verdicts with pacman's and apt's, on cut and damaged indexes.

**How it showed.** Cut between members, it replaced a sound one, and pacman found 5 of 25 packages.

**Cause.** Package tar takes an end between members for the archive's, and neither form has another mark of its end.

**Fix.** A database must have a block of zeros after its last member.

**Test.** `TestADatabaseWhoseTarHasNoEndIsCutOff`.
