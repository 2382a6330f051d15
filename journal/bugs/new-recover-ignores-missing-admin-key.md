# `recover` passes over a `--key` that isn't there

State: fixed

**Found by** a model's independent test of the operator's tools.

**How it showed** `--key` named `admin.key` on a volume that wasn't mounted. `recover` missed the takedowns beside it, exited 0, and the origin gave a taken-down file.

**Cause** [An earlier fix](new-recover-misses-orders-beside-absent-key.md) refused only a symlink that led nowhere.

**Fix** `recover` refuses if neither the named key nor its notes are there.

**Test** `TestARecoveryRefusesAnAdminKeyThatIsNotThere`, seen to fail without the fix. The tester's script passes.

**Cost** A stale `SLIPWAY_KEY` must be unset.

**For the changelog** Nothing: no release had that file.
