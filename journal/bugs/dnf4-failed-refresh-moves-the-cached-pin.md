# A failed refresh moved the pin of dnf 4's cached index

State: fixed

**Found by** a model that tested clients and connectors. 0.6.0 has it.

**How it showed.** `dnf -C repoquery --location` then gave the old index's file name under the new version, which was 404.

**Cause.** The plugin must rewrite the cached list of mirrors before dnf loads, and didn't put it back.

**Fix.** By a model. It does, if the load fails and the index is unchanged. A `kill -9` during the load still leaves the two apart, for commands with `-C` until the next without.

**Test.** `TestDnf4KeepsItsCachedIndexsVersionAfterAFailedRefresh`, seen to fail without the fix.

**Cost.** None.
