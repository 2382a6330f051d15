# A mount for rsync

## Inodes without a table
A FUSE server usually keeps a record for every inode that the kernel remembers: 2 million
after one rsync, and as many again for each version. Manifests already count the entries
beneath every link, so an entry's rank in tree order and the entry lead to each other in one
descent. An inode number is a version's slot and a rank; a listing's offset is a rank too.
The mount peaked at 325 MB copying 200,000 files, and at 253 MB after two minutes of listing
2 million. Both are its bounded caches and the garbage collector's headroom.

## Where the time went
`rsync -a` from a stock daemon, on 200,000 files and 2 GB in tmpfs. The machine was a shared,
busy VM, where one switch between rsync and the mount took about 150 µs. Single runs.

| Step | Full copy | Nothing changed, version not yet listed |
|---|---|---|
| First version | 127 s | |
| No flush on close; small files stored in the page cache by block | 55 to 62 s | |
| Folders fetched one level ahead | | 30 s |
| Four levels ahead, up to 256 nodes a level | | 23 s, 7,575 requests |
| The same, up to 2,048 | | 14 s, 76 requests |
| Small files stored when their folder has been listed | 30 s | |
| The same daemon on a plain copy | 11 to 15 s | 2.5 to 3.1 s |

**A wrong guess:** storing files in the page cache a block ahead of the reader seemed to halve
the time. With that one call removed the time was the same (7.2 and 7.3 s against 7.9 and
6.5 s, on part of the tree), and a trace still showed 3,551 reads for 6,144 files. The kernel
refuses a store for a file that it hasn't met, and the block was ahead of rsync's listing.
Storing when the kernel asks for the end of a listing took that part to 3.0 s.

## Listing
`rsync --list-only` of 300,000 files, on four cores of a busy VM. A plain folder in tmpfs took 2.7 s. Single runs.

| | First listing of a version | Second | Mount's CPU for both |
|---|---|---|---|
| 0.1.0 | 17.8 s | 5.4 s | 9.2 s |
| Symlinks kept by the kernel | 16.5 s | 2.8 s | 6.5 s |
| **And relaxed timers**, as on a mirror | 16.2 s | **2.3 s** | 5.7 s |
| The same, with rsync and the mount on one core | 8.7 s | 2.1 s | 2.4 s |
| The same on four, with three `find`s running ahead | 5.9 s | | |

The kernel keeps all symlinks or none, and `latest` changes. So it has another inode for each version that it leads to.

We expected the first listing's time in the descent from rank to entry. That was 8% of the mount's CPU, and all of its own code
18%. The rest is waking up: two switches for each folder and one for each symlink, each to an idle core, which is slow in a VM.

## Listing ahead
Every version has its own inodes, so the kernel's caches start cold. FUSE has no way to push a listing into the kernel, and lets a folder have only one parent,
so versions can't share theirs. That leaves the table's last row: ask in parallel, ahead of the reader. The mount can't do so itself, since killed while waiting for
its own answer it could never exit. So it names the folders and symlinks of the next blocks of ranks to a second process (`internal/read/mount/lister.go`).

Once the kernel has the answers the mount no longer sees the reader, until it comes out past the last block listed. So a reader lists one block in 65 itself, and that
starts the next 64. A look at a few folders starts nothing, and a first walk only four blocks.

`rsync -rl --list-only` of 300,000 files in 44,000 folders, on a busy VM. One run each, unless a range is given.

| First listing | Plain folder | Without | Listing ahead |
|---|---|---|---|
| Four cores | 3.1 to 3.4 s | 17.6 s | **5.9 to 7.1 s** |
| Two | 3.4 s | 16.3 s | 7.0 s |
| One | 2.1 s | 7.4 s | 11.9 s, so it is left off |
| `rsync -a` of their 200 MB, four cores | 14.1 s | 37.5 s | **20.0 s** |

Four or sixteen batches at once were no better than eight (6.6 to 7.3 s), and 256 blocks ahead little better than 64 (6.1 and 6.8 s). Small files used to be stored in
the page cache only when their folder's listing ended, which now comes before anyone reads. So they are also offered when they are fetched.

It costs a process of 24 MB, which does the kernel's work that the reader used to, and up to 32,768 entries listed for nothing when a walk stops.

## What is left
A first listing still takes twice a plain folder's time: the kernel makes every inode, and the mount and its second process each use about 6 s of CPU for 300,000 files.
