# apt keeps a lost Release with an asctime date

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** After a recovery every update exited 0 and kept the lost index, if its `Date` was in asctime's form or had the zone `Z`.

**Cause.** The method for apt had a narrower parser than the origin's.

**Fix.** By a model. Both use `control.ParseIndexDate`.

**Test.** `TestEveryFormOfDateThatAptReadsIsCompared`, seen to fail without the fix. The tester's script passes.

**Cost.** None.
