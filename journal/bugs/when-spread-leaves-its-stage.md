# --when-spread leaves the stage of a killed run

State: fixed

**Found by** a model that tested the leads that others had left.

**How it showed.** The rerun had other changes and exited 0. The first stage went on spreading.

**Cause.** A stage is named by its changes, and a run dropped only its own.

**Fix.** Each run notes its stage in the state folder. One that succeeds drops those that dead runs of its folder left. For a tar it only names them, since they may be another job's, which would lose its progress.

**Test.** `TestWhenSpreadDropsTheStageOfItsTreesEarlierChange`.

**Cost.** An empty file, and one more call.
