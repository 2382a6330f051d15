# Mending an export puts another version under a pinned URL

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** While the manual's recipe for mending an export ran, and for good if it stopped before its `mv`, the old export's `pinned/v/1/` gave version 2.

**Cause.** `--adopt` swapped the old export's tree for a symlink to the new export, which has the newest version.

**Fix.** By a model. Another export's tree only lends its files, and stays in place.

**Test.** `TestAdoptionLeavesAnotherExportItsVersion`, seen to fail without the fix. The tester's script passes.

**Cost.** The old export's path follows the new one only once the recipe has moved that there.
