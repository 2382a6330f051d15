# After a recovery, a new `--id` can never repeat a change of the versions taken from mirrors

State: fixed

**Found by** a model's independent test of this round's fixes. It came with [the fix for ids that a recovery loses](046-id-lands-twice-after-recover.md); 0.4.0 publishes it.

**How it showed** A version that `recover` took from a mirror had deleted a path. Once the path was back, a job with a new `--id` that deleted it exited 3, however much later,
whoever published it and whatever its `--base`. So did one that put back a file as such a version had it. The manual's loop retries exit 3, so it never ended. The only way on was to drop `--id`, and its protection.

**Cause** The ids of those versions are lost, so the origin can't tell a new job from an old one that runs again. It refused both, as a conflict.

**Fix** Each root now carries [the last eight ids](../../docs/upgrading.md#ids-in-050s-roots), and `recover` restores them. It notes no change of a version whose id is known, or that is known to have had none.
For the other versions, three changes, none of which lets a used id through:

- Ids are each publisher's own, and a root names its publisher. So a change is held only against that one, or against all where the version before it is missing.
- An id that ends in `@` and the recovery's version lands, and lands once. It can't be from before the recovery.
- The refusal is exit 1, and gives that ending.

**What remains** No root gives the ids if 0.4.0 signed or relayed it, if the mirrors skipped more than eight ids in a row, or if none of the last 1,000 requests had one. Nor are they believed with `--up-to`, after a fork, or under a retired key,
since a false one would pass for a publish that has landed. Then the same publisher's new job with a plain id is refused. It differs from the old job only in a name that nobody has any more. See [the options](../recovery.md#ids-that-a-recovery-loses).

**Test** `TestARecoveryFromAMirrorTellsNewIDsFromUsedOnes` and the others in `e2e/recover_ids_test.go`, and those in `trust/names_test.go` and `state/names_test.go`.
The older tests recover through a proxy that drops the ids, as 0.4.0 does: `TestAnIDThatARecoveryLostHoldsUpOnlyItsOwnPublisher` and `TestANewIDThatNamesTheRecoveryRepeatsItsChangeOnce`, each seen to fail without its part of the fix. Four older tests
now expect exit 1 where they expected 3. `TestKnownANewIDMayDeleteAPathThatARecoverySawDeleted` is an expected failure, through that proxy too.

**Cost** Where ids are used, each root is up to about 300 bytes longer, takes a second signature to make and to check, and shows the ids' digests to anyone. A job that is still refused must be given another id.

**For the changelog** Roots carry the last eight ids, so that a recovery from upgraded mirrors keeps them. Where it can't, a publish with `--id` exits 1 if it repeats an undone change of its publisher's in the versions taken from them. If the job is new, end its id as the error says.

## In 0.6.0

The checkpoint has the ids, and the comparing of changes is deleted, so an id that was never used is never refused. `TestARecoveryFromAMirrorTellsNewIDsFromUsedOnes` checks it.
