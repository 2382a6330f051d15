# What time does the mount give a file behind a symlink?

rsync goes by size and time, and the files of one publish share a time. After `current` was repointed from `r1` to `r2`, `rsync -a current/` kept `r1`'s
`VERSION` and exited 0. HTTP raises a path's time to that of the symlinks on its way. On a mount the kernel follows them, and asks only for `r2/VERSION`.

| Option | Why not |
|---|---|
| Put part of the hash in the nanoseconds | rsync compares whole seconds unless it is told otherwise |
| Spread a publish's times by hash | Two contents of one path could then share a time, which today none can |
| Restamp the files that collide when a symlink is repointed | A copy that skips a release collides with one that the origin never compared. And the target may lie outside the publisher's prefix |
| Restamp the whole target | The same hole in the prefix, and every `wget -N` copy fetches the folder again at each flip |
| Raise times once the kernel reads a symlink | It has cached the old ones, and the mount [sends no notifications](mount-only-answers.md) |
| Do it only with `--unpinned` | `rsync -a v/$(cat latest)/current/` has the same fault |

**Chosen:** the mount keeps an index of the version's symlinks. A file's time is no earlier than that of any symlink that leads to it, to a folder above it, or
to a folder that holds such a symlink. That depends only on the version, so all mounts agree. No manifest node says whether there is a symlink beneath it,
so the first version is read whole, and later ones by their diffs.

400,000 files in 50,000 folders, with 20,000 symlinks, from an origin on loopback. Two runs each, on three cores that other tests shared:

| | 0.5.0 | With the index |
|---|---|---|
| The first file after mounting | 0.01 s | 1.2 to 2.9 s |
| The first file of the next version, which adds a symlink | 0.01 to 0.02 s | 0.08 to 0.2 s |
| `find` with a `stat` of each | 11.2 to 11.7 s | 7.9 to 11.1 s |
| Peak memory | 183 to 189 MB | 196 to 199 MB |

The first wait grows with the tree, and is a download of all its listings. A copy of the whole tree also compares the old and the new target once more after each
repointing, with all that their symlinks lead to. A count of symlinks in each manifest node would end the first cost, and is a change of format.

## In an export
nginx and `rsync -L` have the same fault on an export, and the rule is the same (`internal/read/symlinks`). But a time belongs to an inode, and the trees share those.

| Option | Verdict |
|---|---|
| Set the time in place | Wrong. If one version moves `oldstable` to `r1` and `stable` from `r1` to `r2`, the tree in service shows the new time on `stable/VERSION` before it has the new bytes. |
| Copy only the files whose size and time collide with the last version's | A client that skips a version, or that changes servers, collides with one that the export never compared. |
| Copy whenever the rule's time changes | Also copies the folder that a symlink has left, to make it older. |
| **Copy when the time rises** | Chosen. A time that stays too high is still below that of any later change. Going back with `--version` compares everything, and sets exact times. |

The symlinks are saved beside the log, so an update reads them and not the whole log. A first export reads the version's listings twice.
Two traps were found by reading, and have tests. A raised time made an erased file look published anew after a lift. And adoption sets times in the copy that is being served,
so it copies the files behind a symlink that is stale there.

With 60,000 symlinks, on two shared cores, a run for a small change took 0.35 to 0.40 s, and one that repoints a symlink 0.72 to 0.81 s (three each). Copying a large target was not timed.
