# dnf 5 misses a new version, and prints expired URLs

State: fixed

**Found by** a model's check of 0.5.0 against newer tools. The manual had called that recipe untested.

**How it showed** With `--installroot`, an upgrade said "Nothing to do" and exited 0. `repoquery --location` gave URLs that answered 410.

**Cause** The recipe rewrote one list and relied on `--refresh`, which dnf 5.4.6 ignores for an installroot. While the index is unchanged, dnf takes its mirrors from a cached copy of the list.

**Fix** `slipway setup dnf` installs an action that pins in each command, sets `baseurl` and expires the cache. There is no list; see [the decision](../stock-recipes.md#dnf-5).

**Test** The tests of dnf in `e2e` now run on both. `TestAnOrdinaryUpgradeSeesANewVersion/dnf5` was seen to fail when the cache isn't expired. `TestDnfPrintsURLsOfTheVersionJustPinned` now fetches the URL too.

**Cost** dnf 5 needs its actions plugin. Commands that load no repository pin as well, and with no network wait 3 s.
