# `recover` soon after `rotate` asks no mirror

State: fixed

**Found by** a model's independent test in this round.

**How it showed** It dropped two acknowledged versions that a long-listed, running mirror had.

**Cause** A start dropped the saved mirror list if its key had retired, and the new key's was saved only once a minute.

**Fix** A retired list is kept for its addresses, as it is in a running server, but not passed on. A new list is saved at once, and `--once` fetches it in every
run.

**Test** `TestAMirrorListIsSavedAtOnceAndOutlastsItsKey`, seen to fail without the fix. The find's script passes, once the lost nodes are given up with
`--without`.

**Cost** None.

**For the changelog** `recover` on a node that crashed within a minute of `rotate` missed the versions that only mirrors had.
