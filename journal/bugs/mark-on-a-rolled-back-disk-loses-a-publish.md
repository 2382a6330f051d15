# A mark on a rolled-back disk proves it current

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** An acknowledged publish was lost, and its number used again.

**Cause.** A volume's snapshot keeps the mark's seal with its change time.

**Fix.** The seal is always in memory, wherever the mark is. Refusing such a folder was the other choice, but would have stopped working setups from starting. A mark of 0.6.0 still counts, once, so that an upgrade is a quick restart.

**Test.** `TestAMarkOnARolledBackDiskProvesNothing`

**Cost.** A container that keeps its mark on a disk and gets a new `/dev/shm` counts as rebooted, as does every start on macOS.
