# An origin node's open files grew from 716 to 853 in a soak

State: not a bug, as far as two soaks show

**Found by** a model's soak, which kept only the totals.

**What was tried** Three nodes and two mirrors took 7 minutes of publishes, and each node's descriptors were sorted by kind every 30 s.

| | Sockets | Packs | Deleted files |
|---|---|---|---|
| 5 s of retention, 1,700 versions | 27 to 48 throughout; 19 to 33 two minutes after | 8 to 18; 4 after | None |
| 48 h, with a node frozen for 4 s in turn | 31 to 57, with no trend | Rose with the packs on disk, and then levelled off | None |

**Cause** A store keeps up to 96 finished packs open, and a young one fills that pool as it writes them. Sockets follow the mirrors and the last minute's calls. The two could explain the 137, but that soak was not repeated at its size.
