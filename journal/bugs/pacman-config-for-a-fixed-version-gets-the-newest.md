# pacman's wrapper replaces a version that a build has chosen

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed.** A config with the lines of `pin --version 1 --for pacman` installed from version 2, with exit 0. No release has it.

**Cause.** [An earlier fix](pacman-image-build-gets-an-old-version.md) took any pinned `Server` line under a source's name for a flattened pin.

**Fix.** By a model. The wrapper's own URLs end in `/.`, which `pacman-conf` keeps, as it keeps no comment. Only such lines are replaced. Comparing the lines with the machine's pin was rejected: they are equal whenever the machine is on the chosen version.

**Test.** `TestPacmanTellsAFlattenedPinFromAChosenVersion`, seen to fail without the fix.

**Cost.** A pin that 0.6.0 wrote lacks the ending until the next `pacman -Sy`, so a config that is flattened before that keeps its version.
