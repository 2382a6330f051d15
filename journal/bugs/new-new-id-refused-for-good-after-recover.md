# After a recovery, a new `--id` can never repeat a change of the versions taken from mirrors

State: partly fixed (a new job of the same publisher is still refused until its id names the recovery)

**Found by** a model's independent test of this round's fixes. It came with [the fix for ids that a recovery loses](046-id-lands-twice-after-recover.md); 0.4.0 publishes it.

**How it showed** A version that `recover` took from a mirror had deleted a path. Once the path was back, a job with a new `--id` that deleted it exited 3, however much later,
whoever published it and whatever its `--base`. So did one that put back a file as such a version had it. The manual's loop retries exit 3, so it never ended. The only way on was to drop `--id`, and its protection.

**Cause** The ids of those versions are lost, so the origin can't tell a new job from an old one that runs again. It refused both, as a conflict.

**Fix** Three changes, none of which lets a used id through:

- Ids are each publisher's own, and a root names its publisher. So a change is held only against that one, or against all where the version before it is missing.
- An id that ends in `@` and the recovery's version lands, and lands once. It can't be from before the recovery.
- The refusal is exit 1, and gives that ending.

**What remains** The same publisher's new job with a plain id. It differs from the old job only in a name that nobody has any more. See [the options](../recovery.md#ids-that-a-recovery-loses).

**Test** `TestAnIDThatARecoveryLostHoldsUpOnlyItsOwnPublisher` and `TestANewIDThatNamesTheRecoveryRepeatsItsChangeOnce`, each seen to fail without its part of the fix. Four older tests
now expect exit 1 where they expected 3. `TestKnownANewIDMayDeleteAPathThatARecoverySawDeleted` is an expected failure.

**Cost** Such a job fails once, and must be given another id.

**For the changelog** After a recovery from mirrors, a publish with `--id` exits 1 if it repeats an undone change of its publisher's in the versions taken from them. If the job is new, end its id as the error says.
