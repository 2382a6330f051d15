# The working copy's record, and how a publisher finds changes

A publish sends what each path held before, so the publisher must remember 2 million entries, and later 20 million, for longer
than any version lives. A small publish has 0.3 s for everything, a scan 4 s, and neither may hold an entry per file in memory.

All figures are from a shared 32-core VM with other work running (load 11 to 90), so they are upper bounds. Trees come
from `slipway-lab tree` and `slipway-lab change`, in tmpfs unless said otherwise.

## Where the record lives
| Design | 200,000 entries | 2 million |
|---|---|---|
| One sorted file, rewritten by each publish (`experiments/flat-record`): read it, then update 40 | 0.05 s | 0.29 s on disk, 0.40 s in tmpfs |
| Pebble: the **whole** small publish, with the 32 MB index and the origin's work | 0.24 to 0.30 s (three nodes) | 0.20 to 0.31 s (one node) |

The flat file is simpler, and reads whole in 0.1 s, so it would scan faster: Pebble's seeks were 28 to 34% of a scan's CPU ([since avoided](publisher-speed.md#the-scan)). But its
update alone spends the small publish's budget at 2 million, and grows with the tree. Pebble it is, at 90 bytes an entry.

A command lives for a fraction of a second, which is not what Pebble is tuned for.
- Opening it for writing syncs several files. So it is opened read-only before the request, and for writing only after the version
  has been printed. The update (5 to 42 ms, with 10,000 files) is then no part of the lag.
- Its log is off. The edits are saved with the request anyway, and applying them twice is harmless.
- **Wrong guess:** that compaction could be left alone. After an import of 200,000 files, the third small publish spent a fifth of
  its CPU rewriting the import's tables. A bulk update now compacts before it exits; its whole tail is 2.4 s at 2 million.

Keeping only a version number and fetching that version's manifests was never an option: it expires, and a copy that has published
but not checked out matches no version.

### A lighter library
Pebble is 29 of the binary's modules, for this one record. [`experiments/record-libraries`](experiments/record-libraries) times the record's four operations in each
candidate, a process a step: 2 million entries on ext4, one or two runs on a machine with a load of 20.

| | Pebble 2.1.7 | bbolt 1.5.1 | goleveldb 1.0.0 |
|---|---|---|---|
| First write | 2.6 s | 5.4 s | 3.6 s |
| Open and read 40; update 40 | 3 to 7 ms; 12 ms | under 1 ms; 6 to 106 ms | 6 ms; 12 to 17 ms |
| Read all, on eight threads | 0.33 s, 1.0 s of CPU | 0.07 s, 0.23 s of CPU | 0.15 s, 1.0 s of CPU |
| Resident after that | 64 to 72 MiB | 272 MiB | 98 MiB |
| The same at 20 million, in tmpfs | 119 MiB | **2,575 MiB** | not run |
| On disk | 157 MiB | 257 MiB | 156 MiB |
| Checksums on entries | Yes | No | Yes |
| Last release | Current | Current | **2019** |

Pebble stays. bbolt reads fastest, but maps the whole file: at 20 million entries a scan has 2.5 GiB resident against the publisher's 1 GiB, and a 32-bit build can't map it at all.
The kernel could reclaim those pages, but damage in them would go unnoticed. goleveldb matches Pebble, but has had no release in years. And records that earlier releases wrote must
still open. They are in Pebble's columnar format, so a switch would keep Pebble in the binary to read them, or put a reader of our own for that format in its place.

**Wrong guess:** that the lighter library would be the slower one. Speed ruled out neither.

## Unordered work, then a sort
The origin wants changes in tree order. An ordered parallel walk lets one large file hold up everything behind it, and a tar comes in
any order, so it needs a sort regardless. So every source feeds one on-disk sorter (`internal/base/spill`), which a small publish never
spills. In a 2-million-file import it took 4 of the publisher's 247 CPU-seconds. Hard links are resolved by the same sort: a link is
filed under its target, so no table of names is needed. A dry run of a tar of 20 million files, which sorts and sends every change but uploads
nothing, peaked at 330 MiB.

Each directory is visited twice, first for the record's names and then for names that the record lacks. That keeps a directory of any
width out of memory. Skipping the listing of a directory whose time is unchanged would have saved about 13% of a scan's CPU; it was
left out because some network and FUSE file systems don't update that time, and the cost would be a file silently never published.

## Trusting a fingerprint
Size and mtime are not enough, since build tools restore mtimes. The change time can't be set, but it moves in ticks, so a write just
after a read may leave it the same. Git marks such entries and reads them again next time. That would re-read every fresh file on the
next scan, and still wouldn't notice a write *during* the read. Slipway instead waits out the tick (at most 15 ms, or 2 s where times are
whole seconds) before reading, so one comparison proves both. With the change time taken out of the fingerprint, three tests fail.

## Retrying
- An id carries one set of changes, ever. When a new leader lacks the uploads, resending under the same id after a second scan could
  return the first request's outcome for different changes, and corrupt the record. So the id is settled and a new one taken.
- A publish with no working copy recognises its retry by a digest of its changes, leaving out the base and the message, which scripts
  recompute. The cost: after a kill, the next identical publish counts as the retry however much later it comes, and says so.
- If the origin has forgotten a request, either guess can be wrong. Its paths get a past that no version has, which turns the doubt
  into a no-op or a conflict.
- A pipe is kept up to 64 MiB for a second reading. Spooling all of it would double an import's writes for a rare event.

## Checkout
The record notes its base and marks the paths published since, so an update looks at the diff and the marks. (Without marks, a
change that someone reverts is in no diff. The model test catches their removal.) With no base, or an expired one, it compares the
record with all the manifests: 5.8 s at 2 million, against 0.035 s with a base that is current. Either way only differing files are
fetched. Keeping a hash per directory would make the expired case cheap too, at the price of invalidating them on every publish; not built.

Its steps are saved before it writes. A killed checkout that resumes to a *newer* version would otherwise take its own files for
local edits.

## Random histories
`TestRandomHistoriesAgreeWithAModel` predicts every outcome, and so has no ignore rules: its model would be a second implementation. `TestRandomHistoriesLoseNothing` has them, with
reverts, refills, `--check` and `--overwrite`, and asserts only what must be kept. Five faults that were put into the code on purpose each failed it within 24 seeds.

Its first failures were put down to the model, of two kinds. An edit at a path that an interrupted checkout had written was judged by the older record, and the model
stopped making those. That was [a real bug](bugs/new-edit-after-failed-checkout-drops-change.md), and it now leaves out only deletions and changes of kind there. And what an interrupted checkout
spared stays spared until one finishes, even if it is no longer ignored, which the model allows for. Its interruptions are errors, not kills.

## What the profiles showed
These led to 0.1.0. [Later work](publisher-speed.md) has its own page.

| Finding | Change | Result |
|---|---|---|
| zstd was 43% of an import's CPU. A shared encoder hands out its 32 table sets in rotation, so every call ran cold | A pool of single encoders | 130 MB of recipes: 5.4 to 2.3 CPU-s. Go's source: 2.4 to 0.9 |
| The fastest zstd level would take 1.3 CPU-s, for 4 to 7% more bytes on every mirror | Not taken | |
| The 32 MB index was cut, hashed by chunk and hashed whole, in turn | Three goroutines | Median of 15, run alternately: 100 to 60 ms, for about an eighth more CPU |
| With 128 blocks of read-ahead, a tar import sat at the 768 MiB limit | 64 blocks | 724 MiB at 2 million files |

A first import is bound by the origin: the publisher keeps under 5 cores busy, and a 2 MB batch waits 76 to 88 ms for its reply. Of a
small or routine publish, over half is the origin's commit. Over a shaped link an upload reached 93% of 20 Mbit/s and 86% of 2 Mbit/s.
