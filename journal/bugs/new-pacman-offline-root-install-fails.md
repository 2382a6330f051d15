# The pacman script fails an offline install into another root

State: fixed

**Found by** a model's independent test of the fixes for 0.4.0.

**How it showed** `pacman --root /mnt -U` couldn't read `slipway.list`.

**Cause** The fix for bug 90 gave another database its own list, which a failed pin never made.

**Fix** The script makes an empty one.

**Test** `TestPacmanWithAnotherConfigOrRootLeavesTheSystemsPin`. Seen to fail without the fix.

**Cost** None.

**For the changelog** None: 0.4.0 didn't have it.
