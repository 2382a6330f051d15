# 115. The leader's memory grows with retained versions, and slow peers can hold a fast mirror

State: only costly and slow; no promise is broken at the stated load

**Found by** a model, in [retained-versions](../retained-versions.md) and [scheduler-rules](../scheduler-rules.md). Both were traced again from those figures and the code, with no new run.

**Memory** A node is said to need 1 GiB. The leader had 55 MiB with 576 versions, which is a publish every five minutes, and 120 MiB with 5,760. That is at most 13 kB a version, part of which
is a cache with a limit of its own. By that sum 1 GiB lasts to about 75,000 versions: a publish every 2.3 s, kept up for all 48 hours. Beyond that a node needs more, or a shorter retention.

**Slow peers** Peers that together send 500 kB/s count as feeding a mirror, however fast its link, so a first copy of 400 GB could take nine days. It does end, since a mirror skips ahead and
keeps what it has, and 500 kB/s is nine times the rate at which the tree changes. The promise of 10 s is for unshaped links. Having such mirrors turn to the origin sooner is what
[floods it](081-starved-fleet-floods-origin.md).

**Fix** None.

## In 0.7.0

At [170,000 versions](../group-commit.md#170000-versions), 300 times the stated load, a node had 826 MB and waits of 13 s. A cap would turn that into refusals for up to a retention, so none was built. The fix is to keep roots out of snapshots, which changes their format. `TestKnownASnapshotDoesNotGrowWithItsRoots` shows it.

## In 0.8.0

Large snapshots are [taken less often](../many-revisions.md#100000-retained-versions). With 100,000 versions a node peaked at 785 MiB, and a fix waited up to 2.4 s. Roots are still in snapshots.
