# Copying and moving at the origin

A model made this for 0.6.0. [The manual](../docs/promotion.md) has the result.

## The problem
A model that tried 0.5.0 as a release engineer downloaded 315 MB to promote 315 MB, and needed 10.8 s for 100,000 files. The aim was 5 s, with under 1 MB for the publisher.

## The design
The origin expands each copy into one ordinary change for each path, sorts those on disk, and merges them with the request's own. So grants, takedowns, the guards, stamps, dry runs
and stages needed no new case. One new rule covers what changes can't show: that the source is still as it was.

| Question | Chosen | Rejected |
|---|---|---|
| What a copy is | Changes | Grafting the subtree. Every node needs a new stamp anyway, and each rule would need a second way to look |
| Who expands it | The origin | The publisher. Listing the changes alone sends 18.7 MB |
| When | Once, from one version that is held until the publish ends | At each head. It would redo the work whenever it is overtaken, and could copy what the index doesn't name |
| A source that changes | A conflict, which `--overwrite` doesn't win | The deletion's own conflict. `mv --overwrite` would then delete a file that arrived meanwhile, and not move it |
| A missing source | Kept for the trial, so that the log decides it | Refusing at once. The retry of a move that is just landing would be told "no such file" |
| The copied files' content | Not read, as in a revert | Checking it costs a read of every byte |
| A relative symlink that then dangles | Copied as it is, with a warning | Rewriting it, which no `cp` does |

The rejected options were weighed, and not built.

## Results
`experiments/promotion.py` uses 100,000 files of 200 bytes in 10,000 folders. Three nodes and the publisher share three cores of a busy AMD EPYC machine, in tmpfs. Bytes are the publisher's, TLS included.

| | Three runs, s | Received | Sent |
|---|---|---|---|
| `cp` of the folder | 1.22, 1.64, 1.44 | 10 kB | 8 kB |
| `mv` of it | 1.91, 1.80, 2.11 | 9 kB | 8 kB |
| `--copy-from`, a line for each file | 2.20, 2.10, 2.52 | 10 kB | 714 kB |
| That, with both paths in full under gzip (an earlier commit, and a busier machine) | 2.43, 2.32, 2.59 | 14 kB | 1,164 kB |

The list has 11 MB as text. The guess that gzip would make a line's second path nearly free was wrong: it cost 4.5 bytes a line. So the shared end is now written once.
Each of the three nodes builds and seals 110,000 entries, at about 13 µs of a core for each. The target was met, so that wasn't tuned.

## The guessing of renames stays
The plan was to delete [that](renames.md) now, if nothing got slower. Something does. With the same tree renamed in a working copy, and `Edits.Folded` made to return nothing:

| | Three runs, s | Sent | By arithmetic, at 100 and at 10 Mbit/s |
|---|---|---|---|
| Guessed | 4.64, 4.81, 4.64 | 8 kB | 4.7 s; 4.7 s |
| In full | 4.00, 4.01, 3.99 | 18.7 MB | up to 5.5 s; 15 to 19 s |

The second row still finds the rename, and so still skips reading the files. Without any guessing it would read the whole folder too.
Mirrors need their half more than before: nothing announces a `cp`, and by the earlier measurements each would fetch 4 to 5 MB of nodes for these files, against under 10 kB.
Only the merging of folds went, since copies share it.

## The list files
Of twelve ways in which people save a list, ten gave the same result. Trailing spaces in `--delete-from` gave a warning and exit 0, and are now refused with the path that was meant.
In `--copy-from` they were refused from the start. An empty list is no change. An endless one compressed so well that it hadn't met the limit on bytes after 20 s, so entries are counted too.
