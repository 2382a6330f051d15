# Recipes that assumed one kind of machine

State: fixed

**Found by** a model's check of 0.5.0 against public reports and newer tools. The last row is part of bug 34.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Behind the proxy in their own settings, apt and dnf failed | `pin` read only the environment | The pin, and `setup`'s check, take the tool's settings | `TestAPinGoesThroughTheToolsOwnProxy` |
| An outage failed all of `apt-get update`, after 37 s | A hook's failure is the update's | The method reports a transient failure of that source, after 3 s | `TestAnOutageIsToAptAsAnyDeadSource` |
| With Wget2, every copy was thrown away | It keeps the listings that `-R` names | The recipe deletes them | `TestTheWgetRecipeWorksWithWget2` |
| nginx refused the cache's config | It makes only a path's last folder, and Debian has no `/var/cache/nginx` | The cache is `/var/cache/slipway-nginx` | `TestACacheFetchesAnUnchangedPackageOnce` |

Each test was seen to fail without its fix. `TestAPinGoesPastACacheThatTakesOnlyPackages` keeps apt-cacher-ng working; see [the decision](../stock-recipes.md#proxies).

**Cost** One more request to a proxy for each server that a pin asks. An update no longer waits out an election of over 3 s, if the origin is its only server.
