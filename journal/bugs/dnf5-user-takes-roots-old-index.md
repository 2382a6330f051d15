# Dnf5 user takes roots old index

State: fixed

**Found by** a model that tested "slipway setup dnf" with dnf 5.4.6.

**How it showed** With dnf 5 and a machine-wide `[*] metadata_expire=7d` override, an ordinary user's first command pairs root's old index with the new version's URLs: a query exits 0 with the old package, and `download` gets 404 (the next command is right).

**Cause** internal/distro/setup/hook/dnf.go, expireDnfCaches marks only the caches that the user has. dnf then copies root's, with no mark.

**Fix** By a model. The hook sets `metadata_expire` to 0 in dnf's process.

**Test** `TestDnf5ChecksItsIndexWhateverTheMachinesExpiry`, seen to fail on 0.6.0. It plays dnf 5's side of the plugin's protocol; the script that found the bug passes with the real one.
