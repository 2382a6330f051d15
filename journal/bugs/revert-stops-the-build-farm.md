# A revert stopped the build farm

State: fixed

**Found by** a model that tested the guides as a release engineer.

**How it showed.** Every later run said that the index was made from another folder.

**Cause.** The script knew its own index by a hash of the `Release`, which it noted only at the start of the next run. A revert signs a new one.

**Fix.** [The indexer starts from the published index](indexer-names-a-reverted-package.md).

**Test.** `TestTheIndexerFollowsWhatHappensBetweenRuns`, and `TestTheIndexerGetsPastEachFailure`, which fails each call in turn.

**Cost.** See there.
