# A store that had lost a chunk list said that it had complied

State: fixed

**Found by** the store's model of takedowns, in about one history of a thousand.

**How it showed.** After a lost pack took a taken-down file's chunk list, the store reported compliance while its chunks were still on disk.

**Cause.** There were two. A store with no version was taken to be making its first copy, and so to have no chunk without its list. And when the list of a publish that the order had overtaken was lost, nothing tied the chunks to the order any more.

**Fix.** Any store that has had a tree suspects its loose objects. And known pieces that a recount or a restart leaves with no reference keep the store pending until they are needed again, or freed.

**Test.** `TestAStoreThatHasLostAChunkListDoesNotClaimToHaveComplied`.

**Cost.** None.
