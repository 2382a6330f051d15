# Pacman image build gets an old version

State: fixed

**Found by** a model that tested what the code assumes about outside tools and formats.

**How it showed** An image build that flattens pacman.conf with `pacman-conf` (as mkarchiso does) runs `pacman -Sy` through the wrapper, exits 0 and installs from the host's old pin, below the machine's floor.

**Cause** internal/distro/setup/pacmanconf.go, PacmanConfig.read knows a source only by the Include of its section.conf. pacman-conf turns that into plain "Server = .../v/1/..." lines, so hook.pinForPacman finds no pin to move. Unlike known wrong-15, this call does go through the wrapper.

**Fix** By a model. Pinned `Server` lines under a source's name in the top config count as its pin, if they [end as the wrapper's own do](pacman-config-for-a-fixed-version-gets-the-newest.md).

**Test** `TestPacmanTellsAFlattenedPinFromAChosenVersion`, seen to fail on 0.6.0.
