# A stage with a hole held up all publishing beside a frozen node

State: fixed

**Found by** a model that ran [the fix for such stages](stage-with-a-hole-takes-no-additions-once-nodes-join.md) under faults. That had caused it, and no release has it.

**How it showed.** With one follower frozen, each command on the damaged stage took 20 to 45 s, and other stages and plain publishes waited 20 s behind it.

**Cause.** A node turned to the hole only once the whole tree's fetch had failed, which we took for the careful order. But each such fetch hears a silent peer out, and it was repeated at each level.

**Fix.** A node that keeps a stage's last tree with a hole doesn't ask for the lost object again; its repairs do that. The leader's prefetch now names that last tree, so no node has to guess which stage it is.

**Test.** `TestADamagedStageWaitsForNoSilentNode`, where additions took 19 to 24 s before. The case passes.

**Cost.** A field in the prefetch, which 0.8.0 ignores, and one look in the index for each group of additions.
