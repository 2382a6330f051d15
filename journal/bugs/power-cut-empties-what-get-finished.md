# Power cut empties what get finished

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed** After get has exited 0, a power cut leaves its files empty under their final names.

**Cause** the client's Download renames files that it hasn't synced.

**Fix** By a model. `get` syncs each file before it renames it. The cost was not measured.

**Test** `TestWhatGetHasFinishedOutlastsAPowerCut`, which fails on 0.6.0.
