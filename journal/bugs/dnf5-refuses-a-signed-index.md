# dnf 5 refused a signed index with no terminal

State: fixed

**Found by** a model that tested clients and connectors. No release had it.

**How it showed.** `repoquery` exited 1 with "Signing key not found", and `check-upgrade` under `skip_if_unavailable` saw no upgrade.

**Cause.** [The fix for forged indexes](dnf-and-pacman-take-a-forged-index.md) set `repo_gpgcheck=1`. dnf asks each user about the key for each cache, and only dnf 4's plugin answered.

**Fix.** The hook writes the source's local keys into that cache's keyring, and removes any others. Turning the check off and verifying the index in the hook was weighed, but a mirror could give dnf other bytes than the hook.

**Test.** `TestDnf5HasTheKey`, which needs no dnf 5, and `TestSigningKey/dnf5`, which now signs the index. It ran with Debian's dnf 5.4, which uses GnuPG. The files for librepo's other checker, which Fedora uses, follow its source and are untested.

**Cost.** It depends on how dnf names its cache. If that changes, dnf asks again.
