# A cache fetches a taken-down chunk again, and keeps it

State: fixed

**Found by** a model's independent test of the cache: the first on the real programs, the second by reading.

**How it showed**

1. A mirror's fsync was slowed to 0.3 s, and a reader kept asking a cache for one chunk of a file. After `takedown` had reported that every server complied, the cache still gave that chunk, and had it on disk.
2. An order was dropped, as `rotate` drops a false one, and later given again. The cache refused the file, but kept its chunks.

**Cause** A server showed the order's serial at once, but its store withheld the chunks only after the note was saved. The cache emptied itself, trusted the serial, and fetched the chunk in that gap.
In the second case, a note with no orders left in place the cache's digest of those that it had erased for.

**Fix** The store withholds the chunks, in memory, before the serial is shown. The digest follows every note.

**Options** Saving the note after the store's own write only shortens the gap. Refusing all objects during it would make the fleet back off.

**Test** `TestNoChunkIsGivenWhileAnOrderIsBeingSaved` and `TestAnOrderThatWasDroppedAndIsGivenAgainIsErasedAgain`, seen to fail without the fix. On the real programs the chunk stayed in the one run before, and in none of three after.

**Two gaps were left,** and closed later.

- A source on 0.5.0 or earlier still shows the serial too soon. So "I have the orders" and "this reply obeys them" are now two headers, and a cache takes objects only
  with the second, `Slipway-Withheld`. The cost is that it fetches nothing from those releases once there has been a takedown. Waiting for the source's erasure would have
  left an emptied cache with no source for minutes, and distrusting a source for some seconds is a guess at its disk.
  The test is `TestNoChunkComesFromAMirrorThatShowsATakedownBeforeObeyingIt`.
- A server that was killed between saving the note and the store's own write showed the serial at its next start, a moment before the store withheld the chunks.
  A start now takes the same path as a new order. A model found this by reading; the test is `TestNoChunkIsGivenAfterAStopBetweenSavingAnOrderAndObeyingIt`.
