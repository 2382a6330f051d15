# A landing's own index names what its stage deletes

State: fixed

**Found by** a model that tested stages and clients' histories.

**How it showed.** An index was made from the head, and landed a stage in which somebody had deleted one of its packages. That exited 0, and so did `cp --version` of an old index whose package had gone.

**Cause.** A list was compared only with what the head had lost since the base.

**Fix.** A landing's own lists are searched for what the stage deletes, and those of a copy for what has gone since its version. `--depends` still doesn't see the stage, since the farm's indexer depends on the pool that its stage changes.

**Cost.** A landing with deletions reads its lists once. One that can't be searched passes here, or every removal from a large archive, and every dry run of one, would be refused. `TestKnownALandingsOwnListThatCannotBeSearchedIsRefused` shows that.

**Fixed in 0.8.0,** where the origin [judges the resulting tree](../resulting-tree.md). That replaces any partial fix above.

**Test.** `TestALandingsOwnListThatCannotBeReadIsRefused` and `TestACopiedListThatCannotBeReadIsRefused`.
