# The pacman recipe never makes its first pin

State: fixed

**Found by** a model's independent test, which followed the manual on a machine that had never pinned.

**How it showed** Every `pacman -Syu` exited 1: `config file /var/lib/slipway-pin/pacman.list could not be read`.

**Cause** The fix for bug 90 asks `pacman-conf` for the database's path before it pins, and that fails at an `Include` that doesn't exist yet. The
tests and the cases made the file first, which the manual doesn't.

**Fix** The script makes an empty list. The dnf recipe now makes the plugins' folder too: where that was absent, as on Debian, `ln` made a useless
link of its name.

**Test** The pacman tests in `e2e` no longer make the list. Seen to fail without the fix. The tester's case passes.

**Cost** None.

**For the changelog** None: 0.4.0 didn't have it.
