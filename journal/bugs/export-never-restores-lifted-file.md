# An export never restored a lifted file

State: fixed

**Found by** a model that tested exports, caches, CDNs, the redirector and offline mirrors.

**How it showed.** After a takedown is lifted and the bytes are published under a temporary name, servers give the old path again, but exports (old, new or adopting) exit 0 without the file for good, and `--adopt` deletes the site's own good copy.

**Cause.** An entry from before an order kept nothing, and nobody fetched anything for it. It could be read again only where, and while, a later entry held the same bytes.

**Fix.** [The origin marks the order as restored](../restored-orders.md), and exports then stop withholding the file.

**Test.** `export_restored.txt`.

**Cost.** None.
