# How does a working copy know that it is the tree which its record describes?

A record lives in the state folder, and a publish sends what differs from it. So a tree that is refilled from another copy, or restored from a cache, has its old
state published as edits: acknowledged files are deleted and reverted ones come back, with exit 0. 0.5.0 [searched the other records](records.md#a-refilled-directory)
for signs of that. The search bred four bugs of its own, ran only in `checkout`, and missed a source that was older or had another state folder.

Now `checkout` leaves a random token in the tree, and the record's label has it too. A refill brings its source's token or removes this one. The search, the lenient
scan, the shared lock on records and the backdating of their times are gone. A model built and tested this. The options that lost were reasoned through, not built.

## Where the token is
| Option | Why not |
|---|---|
| An extended attribute, or the folder's inode | `rsync -a` carries neither, so a refill leaves them alone |
| The content of one file | Two tokens have one size, and rsync skips the file if they were written in the same second. `cp -u` and `tar -k` skip an older one. Renewing needs a temporary file |
| A file's name at the top of the tree | Finding it lists the top, which may have 500,000 names |
| An empty folder, which `find -type f` and git don't see | Jobs prune empty folders, and archives drop them |
| **A file's name in `.slipway-copy`** | Chosen. Any copy adds a name, so unpacking over the tree shows too. Renewing is one rename, which a copy by hard links doesn't follow |

The name starts with a hash of the repository and prefix. Otherwise a tree that is checked out from `testing` and published to `stable` would be refused every time.

## When it is renewed
Before any work is saved that will change the record, and so also by `publish`. That bends "publish writes nothing into the tree", for trees that have a token. If only
checkouts renewed it, the commonest case would remain: cache the tree, publish a file, restore the cache. A tree with no token never gets one from a publish, and a read-only tree keeps its old one.

A checkout renews it before it writes, and again before it records, or a backup from in between would have the final token and half the files.

The label first takes both tokens, then the file is renamed, and then the label drops the old one. The record is the same throughout, so a crash anywhere leaves a pair that
is right. 56 publishes and checkouts were run under strace, set to kill at each of the first 14 syncs or renames of a thread; 37 were killed. Every rerun succeeded, and
every restore of the tree from before was refused.

A renewal must not make a refilled tree look good, since the `--discard .` or `--sync` may yet fail. So the label notes the mismatch first, and only success clears it.

## Trees with no token
Those that only publish, and all of 0.5.0's. `publish` through a link that has been pointed back at an older record is still refused, and `checkout` there still names every edit.
A tree's first checkout does so too if any record of that prefix is later. That covers all that the search refused there, and happens once for a tree.

"Later" came from the folders' times, which a copy of the state folder loses. It now comes from a counter for each prefix. Taking the highest of the labels' numbers would
need no counter, but each publish would read a label for every snapshot that there has been. 0.5.0's records have no number, and a tie counts against both.

## Trees that only publish
Until 0.7.0 these had no token, as described above, and a restored or fresh one deleted acknowledged files. Now a tree's second publish writes one. The first writes nothing, so an import
and a build folder stay untouched, and the folder's inode and birth time stand in meanwhile.

The token shows in `diff -r`, so I built a way without one and threw it away: a folder that is older than a file which has left it must come from an older copy.
But the next job adds its package to that same folder, which moves the time forward, and the loss was back.

| When such a tree has lost its token | Why not |
|---|---|
| Refuse it, as a checked-out one is | Every job that fills its tree by `rsync --delete` would stop, even when it only adds |
| Go by the folder's identity alone | A restore in place keeps that |
| Take many rewritten, unchanged files for a refill | `chmod -R`, hard links and index tools do the same |
| **Refuse only deletions, and returns to earlier content** | Chosen. The record keeps a hash of whatever has left each path |

## Cost
Medians of 40 runs with one changed file, on three busy cores that also ran a one-node origin, on ext4:

| | 0.5.0 | With tokens |
|---|---|---|
| Publish, from a tree that only publishes | 44 ms | 47 ms |
| Publish, from a checked-out tree | 44 ms | 50 ms |
| Checkout after that | 56 ms | 71 ms |

Tools that walk a checked-out tree now meet a hidden folder, and `rsync --delete` from a build into one must exclude it.

## Wrong guesses
- I took `--sync` for a way on as it stood. With nothing to record it saved nothing, so the tree stayed refused. `token.txt` found that.
- I expected the token to replace the rule on repointed links. But `cp -a OTHER/* TREE` skips hidden files, so that rule stays. Under the trees' own names nothing catches such a refill.
