# After `rotate`, a mirror forgets where the origin has moved

State: fixed

**Found by** a model's independent test in this round.

**How it showed** A mirror that had followed a move dialled only the dead address in `repo.toml`, for good.

**Cause** A start dropped the saved mirror list if its key had retired, and the new key's was saved only once a minute.

**Fix** A retired list is kept for its addresses, as it is in a running server, but not passed on. A new list is saved at once, and `--once` fetches it in every
run.

**Test** `TestAMirrorKeepsTheOriginsAddressThroughARotation` and `TestAMirrorListIsSavedAtOnceAndOutlastsItsKey`, seen to fail without the fix. The find's
script passes.

**Cost** One more request in a run that finds nothing new.

**For the changelog** A mirror could lose the origin's new address after a key rotation. One that 0.4.0 stranded may need a current `repo.toml`.
