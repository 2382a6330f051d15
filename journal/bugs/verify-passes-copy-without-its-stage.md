# Verify passes copy without its stage

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed** `verify` passed a copy of a node whose store lacked a stage that its log had.

**Cause** It looked only for versions' trees.

**Fix** It follows each stage and the record through the snapshot and the entries.

**Test** `TestAStoreThatLacksAStageOfItsLogFailsTheCheck`.

**Cost** It can't replay the state, so a last proposal that was refused could raise a false alarm, as for versions.
