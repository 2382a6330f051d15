# Apt update moves pin under install

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed** An `apt-get install` that waits at its prompt while apt's daily timer (or any other) update succeeds is sent to the new version for the old index's packages, and fails with 404 though every server still has its version.

**Cause** internal/distro/setup/hook/apt.go, aptMethod.renew: apt starts the method only when it downloads, and that reads the one pin file as it is by then.

**Fix** By a model. The method keeps earlier pins, and takes the one that has the hash in apt's request. That costs a lookup for each package.

**Test** `TestAptInstallsFromItsIndexsVersionAfterAFailedUpdate`, which fails on 0.6.0.
