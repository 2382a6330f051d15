# Backup fails for good after many rotations

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed** After about 550 rotations every backup failed, as its inventory was over 16 MB.

**Cause** Key lists grow with the square of their count, and all replies had one limit.

**Fix** The inventory has its own limit, of 2 GB.

**Test** `TestAnInventoryMayBeLargerThanOtherReplies`.

**Cost** Each run still fetches and writes all the lists.
