# A cron mirror with a source stops for good after `rotate`

State: fixed

**Found by** a model that aged an origin at its users' sizes, on 0.8.0.

**How it showed.** After a rotation, `mirror --once --source` on 5 Mbit/s never synced again, and blamed the source's release.

**Cause.** Asking for the head had 3 s in all, and with a fixed source that includes the whole checkpoint.

**Fix.** `wire.WhileFlowing` is a timeout that arriving bytes push back. It replaces each fixed limit on a document that can grow and has no other source: the checkpoint, the origin's takedowns and its mirror list. Relays keep their fixed limits, since the origin is asked next. [A cut checkpoint is resumed](cache-fetches-an-old-origins-checkpoint-for-ever.md). The error now names the failed download.

**Test.** `TestOnceTakesALargeCheckpointAgainOnASlowLink` in `internal/mirror`.

**Cost.** At a start, readers wait for as long as the origin's takedowns are still arriving.
