# Many takedowns at once pass the origin's memory

State: fixed

**Found by** a model that followed a lead.

**How it showed.** At 2 million files, 100 takedowns at once took the leader past 1 GiB.

**Cause.** Each searched the whole tree, and remembered every folder.

**Fix.** Two search at a time.

**Test.** `TestOnlyTwoTakedownsSearchAtOnce`

**Cost.** The others wait their turn.
