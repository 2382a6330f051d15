# A mirror on 0.3.0 goes on giving a taken-down file

State: open (no fix is possible)

**Found by** the project's own manual or journal; a model reproduced it on 0.4.0.

**How it showed** Its pinned URL gives the file for the whole retention.

**Cause** 0.3.0 knows nothing of orders.

**Fix** None: a released program can't be changed. The mirror is unlisted, and Slipway's own clients refuse the file once any other server has told
them.

**Test** `TestKnownAMirrorOn030StopsGivingATakenDownFile`, expected to fail. It builds 0.3.0 from the history.
