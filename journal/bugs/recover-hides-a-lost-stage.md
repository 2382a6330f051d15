# Recover hides a lost stage

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed** A recovery on a snapshot said nothing of a spreading stage that it lost, and served a deleted tag again.

**Cause** A checkpoint that was ahead of a complete log was doubted in silence.

**Fix** Any sound key's checkpoint names lost stages, and a tag's deletion is [asked about](../doubted-checkpoints.md).

**Test** `TestASpreadingStageThatASnapshotLacksIsNamed`, `TestWhichTagsAreKept`.

**Cost** One more question.
