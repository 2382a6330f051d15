# One --allow-missing excuses every later index

State: fixed

**Found by** a model that reproduced a known bug.

**How it showed.** A package was deleted with `--allow-missing`. A builder's new index still named it, and landed with no flag.

**Cause.** Any name that was broken in the parent was forgiven, even in an index that had changed. That also let the check skip the records which the last version had.

**Fix.** A changed index must have all of its files. To keep the work small, a check leaves a proof: the records that held, and in which tree. The next one looks up only the others, and those whose paths have changed since that tree. An unchanged index may keep a missing name, but that name may no longer get wrong bytes.

**Test.** `TestAListOfPackagesKeepsWhatItNames` and `TestTheIndexerFollowsWhatHappensBetweenRuns`, which again wants the refusal that it wanted in 0.7.0.

**Cost.** Proofs are in the leader's memory, so the first update after an election or a restart looks every name up. An archive whose lists name files that it lacks must declare them in a `.slipwaypartial`.
