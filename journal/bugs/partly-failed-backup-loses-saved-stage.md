# Partly failed backup loses saved stage

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed** A run that failed on a stage's newest revision left a backup from which none of that stage came back.

**Cause** It kept the earlier tree, but replaced the only description of it.

**Fix** The contents describe the last copy of each stage, and of the record, whose present tree is lacking. `recover` falls back on those after asking.

**Test** `TestARunThatFailsOnAStageLeavesItsSavedRevisions`.

**Cost** A new field, `earlier`, in a backup's contents.
