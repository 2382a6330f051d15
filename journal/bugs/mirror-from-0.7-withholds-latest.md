# A mirror that is upgraded from 0.7.0 withholds `/latest` while the origin is down

State: fixed (never released)

**Found by** a model that upgraded each release's data folders: one check of 99 failed, in four runs of four, and only from 0.7.0.

**How it showed.** A mirror was stopped, upgraded and started, with no reboot and with the origin down. `/latest` gave 503 until the origin was back.
With a pledge in 0.7.0's mark, it gave the pledged version though the mirror had a later one.

**Cause.** [Witnesses](../rebooted-mirrors.md#quorums-that-intersect) added a third number to the mark: how far they have been told. A mark with fewer numbers counted as an older release's.
But 0.7.0 had a third number too, its pledge, which is nearly always 0. 0.8.0 had dropped it, and only 0.8.0's form was looked at.

**Fix.** The number is written as `told=N`. No release has that, and 0.8.0 still reads the first two.

**Test.** `TestAnUpgradedMirrorGivesLatestThoughTheOriginIsDown` has the mark of each release. Its two cases from 0.7.0 fail without the fix.

**Wrong guess:** that it had to do with the key, since the mirror with none passed. That one had the same mark, but had a peer to tell.

**Cost.** None.
