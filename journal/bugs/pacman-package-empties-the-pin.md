# Pacman package empties the pin

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed** Upgrading a collection's own package (made by `setup pacman --root --offline`) empties the pin, so a later `pacman -S` silently pins the newest version under the old database and gets 404, though nothing expired.

**Cause** internal/distro/setup/pacman.go, pacman.install puts the pin, a file of state, into the package; Folder.Renewal takes an empty pin for leave to pin the newest.

**Fix** By a model. With `--offline`, a root with no `pacman.conf` gets no pin. The package's install script must touch it. At first that held without `--offline` too, which broke scripts that expected the file. A package made that way still owns the pin, so each refresh also records its version beside that, where an install finds it.

**Test** `TestSetupAsksForAllThatTheTreeOffers`, which fails on 0.6.0, and `TestPacmanFindsItsDatabasesVersionAfterThePinIsEmptied`, seen to fail without that record.
