# With `--unsigned`, a mirror can have its own package installed

State: fixed

**Found by** the project's own manual; a model reproduced it.

**How it showed.** A mirror gave Slipway's client true answers, and the package manager an index and a package of its own. dnf and pacman installed it.

**Cause.** The tool downloads by itself, and `--unsigned` tells it to check nothing. The origin only samples mirrors.

**Fix.** Each tool now gets [a verified index](../verified-indexes.md), whose hashes cover every package.

apt had seemed safe, since its method looks each package's hash up. But it skipped the lookup when no server answered, and passed any package of the right name whose forged entry had no SHA-256.

**Test.** `TestAnUnsignedSourceTakesNoForgedPackage`, `TestDnfPassesOverAForgedIndex`, `TestAptTakesNoForgedIndex` and `TestAptInstallsNothingThatItCannotLookUp`, all seen to fail without the fix.

**Cost.** See the decision's page. A machine that was set up by an earlier release keeps part of the hole until `setup` is run again.
