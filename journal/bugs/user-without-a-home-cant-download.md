# User without a home cant download

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed** For a service user with no home folder `apt-get download` exits 100 though root's pin is readable, and dnf (skip_if_unavailable) exits 0 with no packages.

**Cause** internal/distro/setup/hook/hook.go, Run.open and packaging/dnf's plugin leave other users to session.StateDir, and openState fails if it can't make that.

**Fix** By a model. Such a user's state goes under `/var/tmp`, or in dnf 4's cache.

**Test** `TestAUserWithNoHomeCanPin`, seen to fail on 0.6.0.
