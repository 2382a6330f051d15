# A failed refresh moved the pin of dnf 4's cached index

State: fixed

**Found by** a model that tested clients and connectors. 0.6.0 has it.

**How it showed.** `dnf -C repoquery --location` then gave the old index's file name under the new version, which was 404.

**Cause.** The plugin must rewrite the cached list of mirrors before dnf loads, and didn't put it back.

**Fix.** By a model. At first it did, if the load failed and the index was unchanged, which a `kill -9` skipped. Now that the pin knows its index's hash, the cached list is rewritten only when the cached index has that hash.

**Test.** `TestDnf4KeepsItsCachedIndexsVersionAfterAFailedRefresh`, seen to fail without the fix.

**Cost.** None.
