# A stopped export threw its work tree away

State: fixed

**Found by** a model that tested clients and connectors. No release had it.

**How it showed.** After a SIGTERM just after the start, all that had been downloaded was fetched again.

**Cause.** The tree was kept in the trash while [its folders were renewed](export-rewrites-a-tree-under-its-reader.md).

**Fix.** It stays in place. A folder's replacement is named by the folder's path, so the next run finishes it, before it obeys any takedown. One process renews a folder only once until the tree has been in service again.

**Test.** `TestAStopWhileFoldersAreRenewedKeepsTheWorkTree`.

**Cost.** A reused tree still pays a rename for each entry of each changed folder.
