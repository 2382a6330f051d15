# 21. A `recover` that refuses has already erased files

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A first run took a thief's order from a mirror, erased the last copy of a sound file, and refused. The second signed the order with the new
key.

**Cause** Orders were put into force before the fetch, which needed that in order to skip their files.

**Fix** The walk skips those files by itself. The store hears of the orders only after the log has been replaced.

**Test** `TestATakedownOutlastsARecoveryUnlessItIsDropped`. Seen to fail with the orders put into force early. The case failed-recover-keeps-thiefs-order passes
with `--drop-takedown others`: see bug 64.

**Cost** None.

**For the changelog** A `recover` that refuses no longer erases any file.
