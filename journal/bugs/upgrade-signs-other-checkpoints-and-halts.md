# An upgrade signs other checkpoints, and the origin halts

State: fixed for every release

**Found by** a model that tested the faults that the journal and manual record.

**How it showed.** An origin that was upgraded from the unreleased 64d38432 stopped publishing, and asked for `recover`.

**Cause.** Nodes sign their checkpoints again at each replay, and a logged command's effect had changed with no new cluster version.

**Fix.** New effects wait for cluster version 5, and a recovery's entry names its version. A log of every command with its digests, and the stored data of 0.6.0, are fixtures. Data of 64d38432 itself still halts: it was never released.

**Test.** `TestTheLogOfAnEarlierReleaseKeepsItsEffect`, and the releases' fixtures in `e2e`.

**Cost.** Old effects stay in the code for as long as old logs must replay.
