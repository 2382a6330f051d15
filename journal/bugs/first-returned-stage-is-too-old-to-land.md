# The first returned stage is too old to land

State: fixed

**Found by** a model that followed up a lead from reading the return of versions.

**How it showed.** Its `Release` was refused, as older than the second stage's.

**Cause.** The second mirror's checkpoint had put its date into force.

**Fix.** A returned stage may land any date that isn't before the head's own file. The later date stays in force for all other publishes.

**Test.** `TestReturnedStagesLandInOrderThoughTheLastOnesDateIsInForce`

**Cost.** None.
