# `pacman --sysroot` refreshes without moving the pin

State: fixed

**Found by** a model that listed the limits in the manual.

**How it showed.** `pacman --sysroot DIR -Syu` stayed on the version of that system's last refresh, or had no server if it had made none.

**Cause.** The wrapper left such a command alone.

**Fix.** By a model. It reads that system's settings and moves its pins. A config of its own goes beside that system's databases, since pacman reads none from outside.

**Test.** `TestPacmanMovesThePinOfASysroot`, seen to fail on 0.6.0. It was run only with pacman 6.0.2.

**Cost.** The floor is that of the user who runs the command, though the pin never goes back.
