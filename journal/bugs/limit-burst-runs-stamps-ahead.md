# A burst of versions runs stamps ahead of the clock

State: fixed (for changes to different paths)

**Found by** the project's own journal, and reproduced by a model on 0.4.0.

**How it showed** After 150 publishes in a few seconds, a new file's `Last-Modified` is over two minutes ahead. It is right again once the clock has caught up.

**Cause** Each version's stamp is at least a second past the last one's.

**Fix** A version [shares its parent's stamp](../shared-stamps.md) unless a reader could then miss a change. One path that changes several times a second still runs
stamps ahead, and so does a burst of symlinks to folders.

**Test** `TestABurstOfVersionsKeepsStampsNearTheClock`, which was an expected failure.

**Cost** A publish that turns out to need the next second is judged again, for up to 10,000 changes.
