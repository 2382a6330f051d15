# Dnf and pacman take a forged index

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed** With --signing-key and signed indexes, dnf (always) and pacman (first refresh) accept a mirror's forged index, and an upgrade removes an installed package with exit 0; setup also overrides a machine's stricter `SigLevel = Required`.

**Cause** internal/distro/setup/dnf.go, dnfSection writes gpgcheck=1 but no repo_gpgcheck=1. internal/distro/setup/pacman.go, pacman.install writes "SigLevel = Required DatabaseOptional", which overrides the machine's stricter level, so a mirror need only give 404 for the signature.

**Fix** By a model. `setup` requires the index's signature if the tree has one, or with `--offline`, and never lowers pacman's level for databases.

**Test** `TestForgedIndex` and `TestSetupAsksForAllThatTheTreeOffers`, which fail on 0.6.0.
