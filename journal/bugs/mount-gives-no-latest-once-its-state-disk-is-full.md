# A mount gives no `latest` once its state's disk is full

State: fixed

**Found by** a model that tested the mount, exports, caches and the reading commands on 0.8.0.

**How it showed.** From the next publish on, `latest` gave EIO to everyone, and so did older versions that the mount hadn't opened.

**Cause.** A pin fell back to the floor only if the servers were behind it. And every root that was named had to be saved, even one below the floor.

**Fix.** With no room the mount stays at its floor, and logs that. A lower root is saved only if it can be.

**Test.** `TestTheCacheNeverCostsTheFloorItsRoom`.

**Cost.** None.
