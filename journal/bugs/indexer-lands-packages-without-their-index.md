# The indexer landed packages with the old index

State: fixed

**Found by** a model that tested the guides as a release engineer.

**How it showed.** After reprepro had refused one package, the next run exported nothing, and exited 0.

**Cause.** The script trusted reprepro's database, which a failed run, a revert or a deletion leaves apart from the repository.

**Fix.** [The indexer starts from the published index](indexer-names-a-reverted-package.md).

**Test.** `TestTheIndexerFollowsWhatHappensBetweenRuns`, and `TestTheIndexerGetsPastEachFailure`, which fails each call in turn.

**Cost.** See there.
