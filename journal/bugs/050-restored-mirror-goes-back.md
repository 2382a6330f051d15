# 50. A restored mirror offers an older version

State: fixed, with [a later fix](restored-mirror-believes-a-stale-peer.md) for an origin that is down

**Found by** the project's own journal, and reproduced by a model.

**How it showed** After a restore, a mirror offered version 1 though it had offered 2: with no key, in another folder, or rebooted with the origin down.

**Cause** Its floor was only in a mark, which a reboot or another path loses, and at the origin, which tells only mirrors that have keys.

**Fix** A mirror with no mark withholds `/latest` and unpinned URLs until it holds the newest version that the origin, or failing that its peers, know of.
[The options](../rebooted-mirrors.md).

**Test** `TestAKeylessMirrorOnARestoredSnapshotOffersNoOlderVersion` and `TestWithTheOriginDownARebootedMirrorGoesByItsBestInformedPeer`, seen to fail without the fix.

**Cost** Those URLs give 503 after a reboot until the mirror has caught up.

**What failed, and wrong guesses** 0.5.0 told a copy by the time of creation of `store/original`, which a snapshot keeps. It held that a rebooted mirror must give its
older version as `/latest`. Giving it by number, and to Slipway's clients, keeps that promise.
