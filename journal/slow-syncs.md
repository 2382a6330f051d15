# A restart on a slow disk

After [a kill of all three nodes](crossing-stages-and-patches.md#what-was-crossed), two were once silent for 45 s, and a landing exited 8. Other programs on that disk stalled too. No log of it was kept.

A model repeated that script's kill, with the nodes in memory and then with `strace` delaying each sync.

| Each sync takes | The nodes answer after | A leader takes callers after | The landing ends after |
|---|---|---|---|
| No time; 25 kills, of which 7 met a landing | | | 1.6 s at most |
| 1 s, with no other publisher | 6 s | 9 s | 23 s |
| 1 s, beside fixes | | | 49 s |
| 2 s, beside fixes | 11 s | 24 s | 134 s |

So nothing in a restart waits for a timer, and the time follows the disk's. A node listens at once, but says nothing until it has made five syncs in turn: the catalog, its folder, the index's folder, the new log and its folder.
At 9 s each that is the 45 s. It fits, but it is not proof. Each of those syncs makes sure of something that the killed process may have left undone, so none was dropped.

## The catalog's syncs

The trace also showed that every change to the store's catalog waited for a sync of its own, behind all the others. The disk's probe, once a second, was every other one.
Changes that wait together now share a sync (`TestChangesThatWaitTogetherShareOneSync`). If that fails, each is tried alone, since a full disk may have room for an expiry and not for the group.

We expected that to halve the landing's time. It went from 49 s to 43, in one run of each: most of its syncs follow from each other, and so never wait together.
A landing beside fixes still takes about 40 syncs' time from the kill, and a publisher that sees no progress for 30 s still exits 8. Running it again is safe.
