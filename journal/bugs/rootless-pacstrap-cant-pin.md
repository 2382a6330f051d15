# Rootless pacstrap cant pin

State: fixed

**Found by** a model that tested what the code assumes about outside tools and formats.

**How it showed** pacman in a user namespace (as `pacstrap -N` runs it) exits 1 on root's state folder, refreshes no repository, and advises a --state flag that pacman lacks (SLIPWAY_STATE is named too).

**Cause** internal/distro/setup/hook/hook.go, Run.open takes a user id of 0 for the machine's root. By the code, apt's method and the dnf 5 action do the same.

**Fix** By a model. Root's state folder is used only if it can be written.

**Test** `TestPacmanPinsWhereRootsStateIsOutOfReach`, seen to fail on 0.6.0.
