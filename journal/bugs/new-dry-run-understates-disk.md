# `mirror --dry-run` understates the disk

State: fixed

**Found by** a model reading the code of 0.4.0.

**How it showed** It was not seen in a run. For trees of about 6.5 to 11 GB the figure was below what a first copy takes.

**Cause** It left out the reserve for clean-up, which is up to 160 MiB.

**Fix** The figure includes the reserve.

**Test** `TestTheDiskNeededCoversTheReserve`, seen to fail without the fix.

**Cost** None.

**For the changelog** `mirror --dry-run` counts the space that is held back for clean-up.
