# A burst of versions runs stamps ahead of the clock

State: open

**Found by** the project's own journal, and reproduced by a model on 0.4.0.

**How it showed** After 150 publishes in a few seconds, a new file's `Last-Modified` is over two minutes ahead. It is right again once the clock has caught up.

**Cause** Each version's stamp is at least a second past the last one's.

**Fix** None. Two were weighed:

- Stamp only the paths that change twice ahead. But every version changes the folders above its paths, conflicts are found by stamps, and a takedown withdraws
  the entries up to its stamp. Mirrors and clients of 0.4.0 rely on all three.
- Hold the leader to one version a second. Ten publishers at once would then wait 10 s, against a promised 5.

The time that is ahead makes no tool keep a stale file, which a repeated time would.

**Test** `TestABurstOfVersionsKeepsStampsNearTheClock` shows it.

**Cost** None.
