# With two mirrors frozen, dnf's downloads went to the origin

State: fixed

**Found by** a model that read how librepo orders its servers.

**How it showed.** It was a known issue, and had not been run. With dnf 4, 60 packages of 0.6 s each, and `max_parallel_downloads=10`, the origin gave 14 to 24 when two of three mirrors froze. With dnf's default of 3 it gave none.

**Cause.** dnf takes the next entry whenever those before are busy, and the list had room for every download only in all its mirrors together.

**Fix.** Each mirror is repeated until it has that room alone. One run of each, with the frozen mirrors in the columns:

| List | Packages from the origin: A and B | A and C | A and B, after five packages |
|---|---|---|---|
| A B C A origin C, as it was | 14 | 24 | 14 |
| A B C A origin C B A | 21 | 21 | |
| **A B C four times, origin C** | 0 | 0 | 0 |

The second row was the first guess: that the origin moves up when failed entries are swapped with the last. It doesn't.

**Test.** `TestAMetalinkKeepsDnfFromTheOrigin`, whose lists changed.

**Cost.** If every mirror freezes in mid-command, more entries time out before the origin is reached: with a timeout of 1 s, 6.5 s in place of 3.6. The default list is unchanged.
