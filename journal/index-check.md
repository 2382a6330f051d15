# The index check: one verdict, one budget

[Release 0.8.0's guard](resulting-tree.md) failed in three ways, in 30 cases. It passed what it didn't understand, refused what the tools read, and had no bound on memory or time.
A model rewrote it by rules, and not case by case.

## The rules

1. **An index that could be read must still be,** at every path where clients find it. A valid list of nothing passes.
2. **A changed index must have all of its files.** An unchanged one may keep its faults, but gain none.
3. **What no client reads isn't judged,** such as a list that its `Release` lacks.
4. **No verdict depends on what is remembered.**

`check-indexes` shares the origin's search for indexes, its decoders, parsers and exemptions. It keeps its own comparison, since it reads a folder, has no parent, and also
reports what only it can know: a weak hash, an expired `Release`. To run the guard itself on a folder would need a manifest of it, and so the SHA-256 of every file; that wasn't built.
`TestTheOriginGivesTheSameVerdict` compares the two on 400 random trees.

## Which indexes can a change break?

| Option | Verdict |
|---|---|
| Ask every index about the last steps of the changed paths, as 0.8.0 did | 80,000 `Release` files all name a `Packages`, and every list's names must be in memory. |
| One map from each name to its lists, in memory or in the key-value store | An update of ten lists rewrites a million keys. Not built. |
| Find indexes on demand, near the changed path | A flat list's names may start in any folder above it, and any name may begin with `..`. Not built. |
| **File each index under the folders that its names lead through** | Chosen. A change looks up the folders above it, and those above each symlink that leads there. |

The catalog is two copy-on-write B-trees: marks by path, and labels. A symlink or an index is also labelled with the real paths that it was worked out from, so a change remakes only those.
No path through a symlink is ever listed to find a list's archive, which ended the limit of two.

A large list's names go in a file, with a Bloom filter of two bytes a name in memory. Hashes of 32 bits, all in memory, would have been simpler, but a landing of 200,000 names would match each list four times by chance.
The catalog is saved too, so [a restart](#a-restart) walks no tree.

## Not looking everything up

Rule 2 ends the old shortcut of skipping the records that the last version had, since those may have been broken. A flag on each index in the catalog would have to be kept true through every version, on every node.
A proof instead says that some records held in one tree. Whoever uses it reads the difference from that tree, and gives up if that is gone or large.

A follower proves each large list that it reads, so the first edit after an election looks up only what is new. For a list of 20,000 names that is under 100 nodes, where a second reader of the tests found 80,000 allowed.
A restart still loses the proofs, and the first edit of each list then looks all of it up.

## A restart

At first only the marks' paths were saved, and each small index was read again. With 80,000 repositories that is 160,000 marks at 95 µs: a profile had 29% in reading them, 20% in the garbage collector, 11% in looking for summaries that the shelf never had, and 10% in lookups.
No one part was worth tuning.

| Option | Outcome |
|---|---|
| Save the small summaries in one file | Would spare about half. Not built. |
| Let a publish work out only the marks near it | A symlink anywhere may lead to its paths, which is why there is a catalog. Not built. |
| **Save the marks with their labels** | Chosen. Labels became the start of a SHA-256, since a seeded hash differs in each process, and with a plain quick one a publisher could file any number of marks as unread. |

| From the node's start to the first publish's answer, on three cores of a busy machine | Time | CPU |
|---|---|---|
| Before, two runs | 6.3 and 7.0 s | 15.1 and 17.3 s |
| After, three runs | 0.80, 0.72 and 0.68 s | 1.1 to 1.2 s |

The node's own start is 0.14 to 0.22 s of each. Most of the rest was sorting the labels and filling their tree, which have since been made to overlap. The file has 20 MB.
It is named for the release, because a restart no longer mends a catalog that other code has made. So the first start after an upgrade reads every index, as before.

**What changed in the test.** The judge with no cache compared the catalog with a survey by the same guard. A restored catalog may know an index whose summary that guard has lost, so the survey is now a new guard's. It also checks that each catalog comes back from the disk as it was.

## The budget

A list's size isn't known until it has been read, and two readers that each wait for more would deadlock. So nobody waits while holding memory: a reader that outgrows what is free stops, and queues again for more.
One key gets 256 MiB of 384. Small indexes have their own pool, so a fix never queues behind its own key's large update. The caches have fixed sizes beside that, 210 MiB in all.

## The judge with no cache

`TestTheGuardAgreesWithAJudgeThatHasNoCache` follows random histories with restarts, damaged cache files, takedowns, rebases and landings. Its judge surveys both trees and judges every name.
It shares the rules with the guard, so it finds wrong shortcuts and not wrong rules. For apt's names `TestTheGuardAgreesWithLookingEverythingUp` shares nothing. CI runs 40 histories; `-histories 400` takes minutes.

It found eight mistakes in the new code, none of which a case showed:

- An index that the catalog had not read watched nothing, and was missed by the move that read it.
- A dangling `InRelease` behind a repointed folder wasn't looked at.
- A carried step missed the suites that another's new symlink gave its deleted `Release`.
- A carried `InRelease` wasn't judged again when the `Release` beside it changed.
- A list counted as old through a `repomd.xml` that had been taken down, but only on a node that remembered it.
- Twice, an index counted as unchanged by way of another path, which a version that it was carried over then changed.
- A flat list with no packages here was refused for any file in a folder above it, but not when it was carried.

## Figures

One origin node and its publishers shared four cores of a machine whose other cores were overloaded, with data on tmpfs. So times are rough, and 0.8.0's are slower than in its own study.

| | 0.8.0 | Now | Aim |
|---|---|---|---|
| Peak, with 1.7 million packages, five suites in `xz -9`, three updates at once and `GOMAXPROCS=16` | 1,403 MiB; the updates took 35 s | 755 MiB; 12 s | Under 1 GiB |
| Updating one of 2,000 repositories, three times | 0.20 to 0.25 s | 0.04 to 0.05 s | |
| One of 80,000 | 55 to 61 s | 0.03 to 0.06 s; up to 0.35 s just after the import, while the patch maker was still busy with it | Twice the row above |
| The first update of those after a restart | Not measured | 12 to 13 s, [since cut](#a-restart) | 0.5 s |
| A fix beside 150 Debian-sized lists, in CPU | 4.2 to 5.3 s | 0.01 to 0.02 s | 0.5 s |
| The first after a restart | 18 s, and 30 s of CPU | 0.44 s, of which 0.17 s is CPU | 0.5 s |
| Ten gzip lists to a fast mirror, the two updates | 5.0 and 4.5 s | 4.1 and 3.7 s | No slower |
| A suite's first ten lists over its pool, in CPU | 6.3 s | 6.3 s | |

In the run with 150 lists each suite's import took 6 to 20 s on 0.8.0, over two runs, and 11 to 15 s now. The machine's load moved more than that, and the last row, measured back to back on a smaller pool, shows no difference. It wants a quiet machine.

## Wrong guesses

- **That a count of indexes bounds the catalog.** A list 2,000 folders deep had 2,000 bases. The limit is now in bytes, and a flat list has 16 bases.
- **That a proof need only follow what was lost.** A partial archive's declared names were then looked up at each update: 60,000 nodes in a test that allows 100.
- **That refusing what couldn't be read would refuse nothing sound.** A pacman database with a field of 18 MB had only ever passed as "no index". Its fields are now read as a stream.
- **That the tests' own archives were sound.** Two had a `Release` with no plain `Packages`. Real apt skipped such a list, so the tests were mended.

A model that tested the rewrite then found three regressions and four older faults in half an hour, each with a page: this judge shares the rules, and measures no memory.

## What is left

- An apt list with no `Release` can still [land ahead of its whole pool](bugs/list-lands-ahead-of-its-whole-pool.md), and one key's index can [hold another's file](bugs/one-keys-index-holds-anothers-file.md).
- A node that is elected before it has read the newest lists reads them for the first publish, whatever that changes. So does the first start after the upgrade, for all lists.
- A version records 20,000 dates at most. A suite beyond those whose `Release` is taken down before it ever changes has no date.
