# Who judges a publish?

## The problem
Conflicts were decided where a change is applied. The rules that came later were not: 16 checks ran in the publisher, against the head from before it
read its source, and each kind of source ran its own few. A model's review of 0.5.0 showed two ways in which a racing publish was lost with exit 0
([the bug](bugs/v5-02-guards-see-an-old-head.md)). To learn things cheaply the publisher sent made-up dry runs, such as symlinks to `.` whose deletions it counted. Nine places asked "has my id landed?".

## The design
A request carries an **intent**: the source's patterns and ignore files, the paths named by `--delete` and `--depends`, and the symlinks that a working copy
has knowingly replaced. Package `origin/commit` takes a head and a request, runs one list of rules, and gives a tree or a refusal. If the head moves it is asked again.
A dry run is the same call, and its reply is the diff of the two trees.

A source has two steps. `read` never sees the repository. `compare` is for what the origin can't know: a working copy's record, the files that a list leaves out,
an incremental tar's listings, a revert's result. It reads one named version. Where a later version could undo its conclusion, it sends a condition: `expect` for `--check`
and `revert --to`, `intact` for `--overwrite`. `begin` says whether the id has landed, and one place then skips `compare`.

| Question | Chosen | Rejected |
|---|---|---|
| How to close the race | Rules at the origin | Checking a fresh head and sending it as the base: that guards only written paths, and each source would still pick its own checks |
| Where the intent travels | In the body, read once the call has its turn | In the request's line: 1,024 waiting calls would hold 8 MiB each. As an object: a dry run uploads nothing, and an unpublished ignore file would be readable by hash |
| Which ignore files | Those that the scan read, above a change | Reading them again could give other text than was obeyed |
| How a sync keeps excluded paths | `Apply` asks about each entry that it would prune | Naming every kept entry costs the excluded tree's size, and conflicts with a busy folder |
| A dry run's new nodes | In the store, charged like a publish's | In memory: unbounded for an import |
| A dry run's `Release` dates | The publisher sends them | Uploading such files: a rehearsal should send no content |
| An old leader | Refused at `begin`, with exit 6. The new call refuses unknown fields, so it needs no successor | Keeping the publisher's checks for old leaders |
| The same id with another change | [Compared with the permanent record](bugs/v5-07-reused-id-drops-another-change.md) | A digest in the log |

The rejected options were weighed, and not built.

## Patterns on the leader
Go's matcher is linear, but in the pattern times the path, and a second try holds up other publishes. So a folder may have 10,000 lines or 256 KiB in force, and matching has a budget
of 2^30 steps plus 2^14 for each path. Steps are counted, not timed, so a verdict doesn't depend on load. Nothing is compiled unless the request deletes something or changes its exclusions.

The first budget charged every pattern its worst case. A model that tested it had 30 lines like `**/build/**` refused over 60,000 deletions. Now a pattern's longest literal
is looked for first, and only a pattern that passes is run and charged in full. That also took the first row of the second table below from 5.1 s to 0.8 s.

## What it costs
`experiments/origin-judges/cost.py` runs builds in turns, each with three nodes on loopback. These are medians in ms, on four cores of a busy AMD EPYC machine, where
single runs ranged from 0.6 to 4 times the median. "Before" and "after" are the commit's two sides. 10,000 files, 101 rounds:

| A small publish | 0.5.0 | Before | After |
|---|---|---|---|
| A working copy adds a file | 69 | 74 | 79 |
| It deletes one and adds one | 76 | 80 | 85 |
| A tar over a base | 57 | 56 | 51 |
| The same with `--id` and `--delete` | 61 | 63 | 52 |
| A dry run of that | 50 | 52 | 34 |

A working copy pays about 5 ms, probably for [confirming the leader](bugs/070-removed-node-is-trusted.md), which came in the same commit and wasn't timed apart. A tar no longer
makes two dry runs first, which were four calls. Long links were not measured. With 500,000 files, 3 rounds:

| | 0.5.0 | Now |
|---|---|---|
| The top ignore file changes, so the tree is searched | 41 | 834 |
| A sync beside an excluded pool | 3,236 | 46 |
| A dry run of a sync that deletes all | 18,701 | 2,369 |
| A dry run of an import | 3,488 | 3,545 |

## Wrong guesses
- The review expected 900 to 1,300 lines fewer. `publish` lost 450, but the origin gained 1,370 and `control` 470, with `--depends`, the notes, the id check and the leader's confirmation among them.
- The symlink rule first looked at changes that take effect. A tar that only implies the folder then met a plain conflict, on which the manual's loop would spin for ever. It looks at what is asked.
- The lab's upgrade runs assumed that a new publisher works with an old leader, and three of four failed for stalls. Its judge now takes that refusal for an answer, but only until the last node is upgraded.

## What 0.5.0's publishers lose
They send no intent, so they keep their own checks, and their races. Three things that had code of their own are now refused: a sync that keeps excluded paths outside its grant, one that keeps a
taken-down file, and `--check` beside an excluded folder that changes during each of ten tries.
