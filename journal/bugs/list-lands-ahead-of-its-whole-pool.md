# A list lands ahead of its whole pool

State: open

**Found by** the model that wrote 0.8.0's guard, which [filed it as a limit](../resulting-tree.md#an-index-that-comes-before-its-whole-pool).

**How it shows.** A new apt or pacman list whose pool has no folder in the tree lands, with a warning. Its packages give 404 until they are published.

**Cause.** An archive whose web server redirects `pool/` sends the same bytes to the same head. Neither format has a field that tells the two apart.

**What was tried.** A build that demands a `.slipwaypartial`, which is one changed word in `check.hasNoPool`. Of 58 regression cases that publish indexes, four could then not publish their trees, and nor could the benchmark of ten gzip lists.
All are written as the manual allows, so pipelines that work today would stop. The mistake that it catches breaks no client, since none could install those packages before. It was taken out again.

**What was fixed.** A list that replaces one whose pool was here [no longer gets this excuse](list-with-a-wrong-prefix-replaces-a-working-one.md), so no working archive can be broken by it. `check-indexes` reports the rest.

**Test.** `TestKnownAListDoesNotLandAheadOfItsWholePool`.

**A second look,** by another model, found no new evidence to go by, and built nothing. To refuse only where the tree has no other such list would still stop the first publish of every sound archive whose pool is redirected.
To ask the publisher whether its source has the folder, as after a forgotten `--paths-from` line, would catch some mistakes, but a tar or a second job says nothing.
