# `pacman --config` with another database moves the system's pin

State: fixed

**Found by** a model's independent test of the fixes for 0.4.0.

**How it showed** The next install got 404.

**Cause** The script took the system's database from the command's own config.

**Fix** It takes it from `/etc/pacman.conf`.

**Test** `TestPacmanWithAnotherConfigOrRootLeavesTheSystemsPin`. Seen to fail without the fix.

**Cost** None.

**For the changelog** Covered by bug 90's line.
