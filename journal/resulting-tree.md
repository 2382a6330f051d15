# Judging the resulting tree

Release 0.7.0 [asked what had gone since an index was made](named-files.md), and searched the index for those words. Each way in (a base, a working copy, a stage, a copy, a revert) needed its own answer
to "since when", and nine open bugs were ways that had none. A publish could also delete a package that the head's index named. Dates were found by looking back through 1,000 versions.

Now `origin/indexguard` compares two trees, and refuses what the second breaks. The log keeps each suite's highest `Date`.

## Which indexes can a change break?

| Option | Verdict |
|---|---|
| Look every name of every index up | Ten of Debian's lists have 630,000 names, which take 2 s. That is the price of an archive's first publish, and too much for each. |
| Keep a map from each real path to the indexes that reach it | Exact, but it needs those lookups at each start, and a repointed symlink changes much of it. Not built. |
| Work out every alias of a changed path | `debian -> .` gives endless ones. Not built. |
| **Go by the steps of paths** | Chosen. A path reads the same unless one of its steps has the name of something that changed, or of a symlink that leads to that. Each list keeps its steps' sorted hashes. Only the records that match are looked up. |

`TestTheGuardAgreesWithLookingEverythingUp` compares the last with the first on 12,000 random changes.

## Reading a changed list

Each figure is for Debian 12's 50 MB `Packages`, on one core of a busy machine.

| Step | Time |
|---|---|
| 0.7.0's search for words, plain | 330 ms |
| A parser that lends its memory, plain | 77 ms |
| Finding its new records by a map of the old ones | 22 ms, and 0.15 ms once unchanged parts are shared |
| Sorting its steps | 21 ms, and 3.4 ms when they are kept with each part and sorted by their top bits |
| Text that was decompressed: hashing runs of stanzas, and parsing only new ones | 16 ms. A first reading rises to 120 ms. |
| Decompressing it | 70 to 85 ms for zstd, 275 ms for gzip |

A plain list is read only in the chunks that its last version lacks. The other formats are parsed whole. Nothing is parsed during the upload: the origin learns a file's name only with the changes,
so the parsing runs beside the check of the files' hashes instead.

`experiments/index-guard/measure.py` publishes ten such lists over 354,000 packages, with 30 rebuilt in each. These are medians of five publishes, in three alternating runs on 32 idle cores and one origin node.

| Lists | Before | After | Slowest other publish, before and after |
|---|---|---|---|
| Plain | 0.57, 0.69, 0.54 s | 0.72, 0.76, 0.84 s | 0.28 and 0.28 s |
| gzip | 0.76, 0.59, 0.67 s | 1.04, 1.06, 1.16 s | 0.10 and 0.16 s |
| zstd | 0.46, 0.52, 0.41 s | 0.77, 0.64, 0.83 s | 0.11 and 0.14 s |
| Plain, the first time | 0.67, 0.96, 0.66 s | 2.55, 2.86, 2.68 s | Not measured |

The aims were 0.2 s more for plain text and 0.5 s for the others. The medians meet them, and the worst plain pair, at 0.30 s, doesn't. On four busy cores the zstd lists took 0.5 to 0.7 s to judge. xz wasn't timed.

In a turn the guard gets 20 ms, and then goes on outside it. A result is carried to a new head by judging only what others have changed. Every node reads the head's indexes each 30 s, so that a new leader has them.

## Wrong guesses

- **That an index must simply have all its files.** Five regression scripts then failed to publish: four had lists with no pool or a `Release` with no lists, and one left out i386, as the manual allows. The lab's real lists have no pool either.
  So a list passes if no folder of its packages is in the result, the parent or the base, and a suite's first `Release` says what it carries. The cost: a new archive's index can land before its whole pool, when no client could use it anyway.
- **That `--allow-missing` should skip the parsing.** The next publish to replace any file then had to parse those lists, and waited 1.0 to 2.0 s.
- **That a cold start could fail on a damaged folder.** That would stop every publish. The survey passes over it, and only deletions of packages wait for the repair.

## An index that comes before its whole pool

That first rule let a wrong publish through: a new repository's index with none of its packages. For each kind of index we asked whether a sound repository ever looks the same.

| What is absent | Does a real repository do that? | Now |
|---|---|---|
| Every package of an rpm or conda index | Only with `xml:base` or `base_url`, which the parser reads | Refused |
| Every list that a first `Release` names | No: apt can't update from it | Refused |
| Some architectures or components of a first `Release` | Yes: a partial mirror keeps the signed file that it got | Passes |
| Every package of an apt or pacman list | Yes: a web server redirects `pool/`, or pacman has a `CacheServer` | Passes, with a warning that a `.slipwaypartial` ends |

The last two are limits. The sound publish and the mistaken one send the same bytes to the same head, and neither format has a field that tells them apart. Any rule refuses both or neither.
To demand a `.slipwaypartial` would stop pipelines that work today, to catch a mistake that breaks no client: none could install those packages before, either. Once the folder is there, or the suite has a `Release`, every new name is checked.

Since 0.9.0 [such a list is refused](bugs/list-lands-ahead-of-its-whole-pool.md) once clients are sent to it.

## Every form

At first only the quickest form was read. apt prefers xz, so a stale `Packages.xz` could land beside a sound `Packages.gz`. Now each is read, side by side and the slowest first.

| Option | Verdict |
|---|---|
| Refuse forms that differ | Both may be sound, and a form that was left behind would stop every publish. Not built. |
| Hash each form's text against the first's | A plain list is read only in its new chunks, so it has no such hash, and a form that differs would be unpacked twice. Not built. |
| **Read each, and compare what they name** | Chosen. apt's lists are only hashed where they match their last version, in 16 ms. Forms with the same digest of records share one list in memory, and are judged once. conda's and rpm's are each parsed whole. |

The reader also learnt lz4, lzma, xz in several streams, and zchunk, which dnf prefers. pacman's `NAME.files` is still passed over beside a new `NAME.db`: no package is fetched by it, and it is ten times as long.

What it costs is the unpacking. This is the time until a publish of ten lists in both gzip and xz is acknowledged:

| Build | 3 busy cores, two publishes | 3 quiet cores, six | 16 quiet cores, six |
|---|---|---|---|
| 0.7.0, which reads neither | | 1.5 to 1.6 s | 0.5 s |
| gzip only | 3.8 s | | |
| Both, with the library's xz decoder | 11.3 to 11.7 s | | |
| Both, with [ours](xz-patches.md#the-origins-check) | 7.2 to 7.3 s | 4.5 to 5.2 s | 1.4 to 1.7 s |
| For comparison, with no xz published | 3.2 to 3.4 s | 2.0 to 2.5 s | 0.7 to 0.8 s |

A request may keep all but one of the guard's parsers busy, so another's index doesn't queue behind it. Small publishes beside ten gzip lists took 0.18 s at most on three busy cores. That wasn't measured beside xz.

`measure.py` ran once more for each format, on ten quiet cores, against 0.7.0. The medians of five were 0.69 s against 0.72 for plain lists, 1.17 against 0.77 for gzip, and 0.89 against 0.46 for zstd. All meet the aims.

## What was left

rpm's databases, other hashes, dry runs, later indexes after `--allow-missing` and the lack of a budget were mended when [the guard was rewritten](index-check.md).
