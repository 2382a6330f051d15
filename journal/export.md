# Exports

A model designed and tested these for 0.6.0. [The manual](../docs/export.md) has the result.

## The problem
A study of mirror operators, also by a model, counted 194 of Debian's 364 mirrors offering rsync, and 84 of 363 leaving out an architecture. Our only way to feed rsync was the mount,
which needs FUSE and took 16.3 s for a first copy against a folder's 5.4. `checkout` and `cp -al` worked, but cost 3 s for each 50,000 files, and kept a file after its takedown.

## What a tree is compared with

| Option | Verdict |
|---|---|
| A working copy for each tree | Not built. Each has a record of 2 million entries, and knows a file by its change time, which every new hard link moves. |
| The servers' manifests of each tree's version | Not built. An idle tree outlives its version, and an order names only a hash. A takedown would then have to read the whole tree. |
| **A local log of changes, shared by the trees** | Chosen. A tree is a position in it. It takes 78 MB for 2.1 million paths, and a takedown searches it in 1.6 s with no server. |

An entry is written before any tree has it, and a failed update's entry stays. So there is no second kind of record for unfinished work: a build applies the last word on each path, and can be repeated.
`manifest.Diff` leaves out an entry whose stamp alone has changed. That would have kept an old time on a file that went from A to B and back, and a client with B would have kept it. Hence `DiffStamps`.

## How an rsync transfer holds its tree

| Option | Verdict |
|---|---|
| `path = DIR/current`, with `early exec` noting the process | Debian's 3.2.7-1+deb12u6 [opens the path again for each file](stock-recipes.md#the-rsync-daemon) unless it chroots, which takes root. The hook also races the switch. |
| A wrapper that takes a lock and runs `rsync --daemon` from a socket unit | Sound, but replaces the site's daemon. |
| Looking for working folders in `/proc` | Another user's can't be read. |
| **A merged file that names the tree and a `lock file`** | Chosen. `strace` showed 3.5.0 reading its settings again after each `accept`, and holding an `fcntl` lock for `max connections`. It starts no process, and a kill ends the hold. |

The test passes with both releases. The price is that `max connections` counts for each tree, and that a root daemon would obey the export's user, so the manual says not to run it as root.

## Adoption
Nothing tells a site's own files from packages that were deleted since its last rsync. Deleting them loses data, and carrying them in every tree serves stale packages for ever.
So it refuses, lists them, and with `--set-aside` moves the whole old folder away intact. That folder is never deleted automatically: transfers that began in it hold no lock.

## Symlinks
A mirror resolves symlinks inside a version. nginx on a folder would follow `x -> /etc/passwd`. Counting `..` against the depth is not enough, since `a -> ..` makes `a/..` climb further than it looks.
Only leading `..` is allowed.

## Times
Three cores of a shared machine whose load was about 60, with the origin on the same cores. The tree is the lab's stand-in with tiny packages, and each small change edits the 32 MB index.
[The script](experiments/export/times.sh) was run once for each column. Only the second run compared the last tree with `get`.

| | 1.85 million files in 293,000 folders, tmpfs | 649,000 in 102,000, ext4 |
|---|---|---|
| A small change (about 40 paths, with the 32 MB index), by a run of the command; five | 0.08 to 0.09 s | 0.12 to 0.15 s |
| The same with `--follow`, from the publish's answer to the switch; five | 54 to 63 ms | 81 to 102 ms |
| A run with nothing to do | 13 ms | 9 ms |
| Linking a new tree | 42 s | 15 s, and 434 MB |
| The first export | 73 s | 27 s |
| Adopting a whole copy | 108 s | 77 s |
| A takedown | 1.6 s | 0.9 s |
| The log | 78 MB | 28 MB |

A new tree costs a link for each file and a `mkdir` for each folder, in one thread. So `--follow` makes it right after a switch, and not when the next version comes.
A small update is synced a path at a time, because `syncfs` waits for all that other programs have written to the same disk.

## What went wrong
- With a prefix, the first version was logged under its full paths and later ones under relative paths. The first test of `--prefix` failed on it.
- A version can publish lifted bytes before the export has heard of the lift. Found by reading, while writing the fault runner's reader: the plan now asks, as any read does.

Two bugs were planted to try the tests. Without the sync of each path, the power-cut test finds files that differ. With holds ignored, one run of the fault runner reports 163 violations.

## A mirror's fixed sources
`--source` servers are the pool's peers, since one may still be fetching, and are also asked whatever the origin would be. They aren't trusted as the origin is for a mirror list from the future.
A keyed mirror is refused, since the origin's plan would count on it as a holder. A bundle format would save running a second mirror from the disk, but would be a second way in for keys, orders and checkpoints.
