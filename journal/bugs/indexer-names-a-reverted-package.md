# The indexer named a package that had been reverted

State: fixed

**Found by** a model that tested the guides as a release engineer.

**How it showed.** Exit 0, and apt got 404.

**Cause.** The script trusted reprepro's database, which a failed run, a revert or a deletion leaves apart from the repository.

**Fix.** The published index is now the truth. Each run first makes reprepro's database hold just what that names, less what the pool lacks or the stage changes, and it always exports. The guard of hashes is gone. Working on a copy of the database was weighed, but it mends no revert, and no landing whose answer is lost.

**Test.** `TestTheIndexerFollowsWhatHappensBetweenRuns`, and `TestTheIndexerGetsPastEachFailure`, which fails each call in turn.

**Cost.** Each run fetches the suite's indexes and lists the pool. A package is removed by staging its deletion, and no longer with `reprepro remove`.
