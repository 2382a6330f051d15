# The drills stop at two right refusals

State: fixed

**Found by** `.ci/run`, on a busy machine. A model traced both from their histories.

**How it showed.** In `backup`, `recover` advised `--up-to 42`, and then found no server with 42. In `backup-folder --stages`, an addition that the disaster had interrupted was run again until the drill ended.

**Cause.** Versions 42 and 43 had reached no mirror whole, and root 42 was gone by the next try. We infer that a mirror had only heard of it, and then heard of 43. The lab's operator gave such a version up only if a checkpoint had named it.
The addition's error wasn't recorded. By the code it was told that its outcome is unknown, which the lab's publishers answer with an `--id`, and its builders didn't.

**Fix.** The operator takes either witness, and still only above the version that must survive. Builders follow the advice as publishers do, and still not where the whole log survives. The judge is unchanged.

**Test.** The drills.

**Cost.** None.

**A second reading,** by a model that wrote none of this: neither change excuses a loss. The first history shows the refusal after `--up-to 42`, which is right, though that advice named a version that could not be kept; advising the newest whole one is left to try. The second shows only the stall, so its cause remains an inference.

The builder's refusal didn't recur in 30 more runs of that drill, so its cause stays inferred.
