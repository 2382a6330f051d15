# `recover` suggests giving up a version where keeping a takedown would do

State: fixed

**Found by** a model's independent test in the last round, as a lead.

**How it showed** With `--drop-takedown` for a true order, `recover` needed a file that every server had erased. It suggested a lower `--up-to`, which would lose a sound version.

**Cause** The refusal took no account of dropped orders.

**Fix** It names `--keep-takedown` before `--up-to`.

**Test** `TestARecoveryThatLacksAnErasedFileSuggestsKeepingItsTakedown`, seen to fail without the fix.

**Cost** None.

**For the changelog** None: no release had it.
