# A prepared landing passes an index that a fix broke

State: fixed

**Found by** a model that read the origin's core, and compared large landings with small ones.

**How it showed.** A prepared stage's list named a file that a `.slipwaypartial` excused. A version then added other bytes there, or deleted the declaration, and the stage landed.

**Cause.** A step was carried over another version by judging that version alone, as if the step had already landed. So only names that it took away counted, and what was broken before was forgiven.

**Fix.** `Step.Carry` judges the true pair of trees, and uses the other version only to choose which indexes to look at. A change to any `.slipwaypartial` has all of the step's judged again.

**Test.** `TestTheGuardAgreesWithAJudgeThatHasNoCache`, which carries each step over random versions.
