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

## What is left
The first listing of each version is six times slower than a plain folder's, since every version has its own inodes and the kernel's
caches start cold. For the full stand-in that suggests two minutes. FUSE has no way to push a listing into the kernel, and lets a folder have only one parent,
so versions can't share theirs. Listing ahead of rsync in parallel works, as the last row shows, but the mount can't safely do so
itself: killed while waiting for its own answer, it could never exit. That would take a second process, and was not built.
