# A publisher on 0.5.0 deletes an excluded file

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed.** Its `--overwrite` replaced a folder by a file while another job published an excluded file there. Both exited 0, and that file was gone.

**Cause.** Such a publisher judges its exclusions itself, on a head that may have moved, and sends no intent.

**Fix.** `publish` to `publish3` refuse `overwrite` and `sync`. Deleting those calls was weighed: the origin is upgraded before its publishers, and their other requests conflict when the head has moved.

**Test.** `TestAnOldPublisherMayNeitherOverwriteNorSync`.

**Cost.** Jobs with those flags exit 2 until their machine is upgraded.
