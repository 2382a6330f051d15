# With `--unsigned`, a mirror can have its own package installed

State: open

**Found by** the project's own manual; a model reproduced it.

**How it showed.** A mirror gave Slipway's client true answers, and the package manager an index and a package of its own. dnf and pacman installed it.

**Cause.** The tool downloads by itself, and `--unsigned` tells it to check nothing. The origin only samples mirrors.

**Fix.** apt refuses, since its method [looks each package's hash up](failed-apt-update-moves-the-pin.md) in the signed version. That is no guarantee: the lookup is skipped when no server answers it.

None was built for the others. `pacman -Syu` refreshes and installs in one process after the wrapper has ended, so it needs a hook before each transaction that compares the database with the version. dnf 4's plugin and dnf 5's action would each need the same. [A signed index](dnf-and-pacman-take-a-forged-index.md) already closes the hole.

**Test.** `TestAptRefusesAForgedPackageOfAnUnsignedSource`. `TestKnownDnfAndPacmanRefuseAForgedPackageOfAnUnsignedSource` is expected to fail.

**Cost.** None.
