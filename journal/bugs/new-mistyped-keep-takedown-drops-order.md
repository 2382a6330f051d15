# A `--keep-takedown` that names no order is ignored

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** `recover --keep-takedown 1 --drop-takedown others`, with the order's ID for its SHA-256, exited 0, and the file was given again.

**Cause** Nothing checked that each word of those flags matched an order.

**Fix** `recover` refuses a word that doesn't.

**Test** `TestATakedownThatOnlyTheStateFolderHasOutlastsARecovery`, seen to fail without the fix. The tester's script passes.

**Cost** None.

**For the changelog** Nothing: no release had those flags.
