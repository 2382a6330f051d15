# Pacman remove takes a key it didnt add

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed** `setup pacman --remove` silently deletes a key that the keyring had before the setup, so a plain repository that worked before no longer installs.

**Cause** internal/distro/setup/pacman.go, trustPacmanKey spares only the keys of other Slipway sources.

**Fix** By a model. `setup` records the keys that the keyring had, and leaves those. A source from 0.6.0 has no such record.

**Test** `TestPriorKeyStays`, seen to fail on 0.6.0.
