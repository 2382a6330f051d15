# A list lands ahead of its whole pool

State: fixed, but for an apt list with no `Release`

**Found by** the model that wrote 0.8.0's guard, which [filed it as a limit](../resulting-tree.md#an-index-that-comes-before-its-whole-pool).

**How it shows.** A new apt or pacman list whose pool has no folder in the tree lands, with a warning. Its packages give 404 until they are published.

**Cause.** An archive whose web server redirects `pool/` sends the same bytes to the same head. Neither format has a field that tells the two apart.

**What was tried.** A build that demands a `.slipwaypartial`, which is one changed word in `check.hasNoPool`. Of 58 regression cases that publish indexes, four could then not publish their trees, and nor could the benchmark of ten gzip lists.
All are written as the manual allows, so pipelines that work today would stop. The mistake that it catches breaks no client, since none could install those packages before. It was taken out again.

**What was fixed.** A list that replaces one whose pool was here [no longer gets this excuse](list-with-a-wrong-prefix-replaces-a-working-one.md), so no working archive can be broken by it. `check-indexes` reports the rest.

**A second look,** by another model, found no new evidence to go by, and built nothing. To refuse only where the tree has no other such list would still stop the first publish of every sound archive whose pool is redirected.
To ask the publisher whether its source has the folder, as after a forgotten `--paths-from` line, would catch some mistakes, but a tar or a second job says nothing.

**Fix,** at the third look. No evidence tells the two apart, so the archive must say which it is: a list that clients are sent to is refused without its pool, unless a `.slipwaypartial` declares that. Two kinds still pass with the warning:

| Passes | Why |
|---|---|
| An apt list while it has no `Release` | apt refuses such a source, unless told `trusted=yes`. Its first `Release` now has its old lists judged as new ones. |
| A list that replaces one which clients could read with no pool here | The parent was the same, so an archive that 0.8.0 published goes on being updated. |

A build that refused every first list was run on 63 cases. Three couldn't set up, and nor would the benchmarks and the lab's workloads that publish a real list by itself. With the first row, two remain: `second-apt-source-freezes-first` and `unpinned-keeps-dropped-inrelease`,
which give real apt a list of packages that don't exist. Their copies in `../experiments/cases-0.9` declare that, and pass.

**Test.** `TestNoClientIsSentToAListAheadOfItsWholePool`.

**Cost.** An archive whose pool is on another server must declare it before its next new suite, architecture or repository. That includes the first package of a list that was empty. A first `Release` is refused over a list that `--allow-missing` let in broken.

`TestKnownNoDoubtfulListLands` shows what remains.
