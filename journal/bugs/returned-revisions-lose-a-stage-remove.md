# Returned revisions lost a `stage remove`

State: fixed

**Found by** a model that tested the newest fixes to recovery.

**How it showed.** An old node's later revisions came back as `f.recovered-1`. Landing `f` and then that published a file, and a deletion, that had both been taken out.

**Cause.** The [first fix](old-nodes-revisions-never-come-back.md) cut them off into a stage of their own, where a take-out has nothing to act on.

**Fix.** They join the stage that has their siblings, under their own numbers. Revisions from after the recovery have higher numbers, so the order is that of time. Returning the whole stage beside `f` was weighed: the admin could still land the wrong one, and later additions to `f` would be stranded.

**Test.** `TestReturnedRevisionsActOnTheRestOfTheirStage`

**Cost.** The stage's earlier revision numbers stop being valid, as after a drop. A prepared landing is made again.
