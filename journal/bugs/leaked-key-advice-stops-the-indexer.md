# The advice for a leaked key stopped the indexer

State: fixed

**Found by** a model that tested the guides as a release engineer.

**How it showed.** After `reprepro remove`, every run said that the index was made from another folder.

**Cause.** The script knew its own index by a hash of the `Release`, which it noted only at the start of the next run.

**Fix.** [The indexer starts from the published index](indexer-names-a-reverted-package.md).

**Test.** `TestTheIndexerFollowsWhatHappensBetweenRuns`, and `TestTheIndexerGetsPastEachFailure`, which fails each call in turn.

**Cost.** See there.
