# A backup whose files never change

**The problem.** The only backup was a copy of a stopped node's folder, with the online key in it. A better one must cost what changed, survive a kill, erase what is taken down,
and have files that never change, so that rclone can carry it. The developers and testers are models.

| Option | Verdict |
|---|---|
| Run a mirror with `--once` | It lacks the record. Its catalog and index checkpoint are rewritten in place, so a copy can pair a new catalog with old packs. |
| A bundle of new objects for each run, in a format of its own | The first plan. It needs its own index, collector, erasure and checker, and erasure alone had 24 bugs in the store. Not built. |
| An ordinary store in a work folder, with symlinks to the kept packs | It fails on the disks that backups often use, exFAT and SMB. Not built. |
| **An ordinary store under an overlay** | 80 lines behind the store's `FS`. It also replaced the links and copies by which `verify` read a snapshot. |

A run opens the store in `partial-*`. Reads fall through to the kept files, and a removal leaves a marker. When the store has closed, its new files move into `data` under
names that are never used again, and the head is replaced. The work folder is named after the contents that it began with, so a stale one can't be applied to a later backup.

**What needed care**

- The store holds back a reserve of random bytes, up to 160 MB, and pads its catalog by 1 MB. Each run would have written both. `NoReserve` leaves them out; a full backup disk fails the run.
- A run that fails commits nothing. Committing the newer checkpoint alone was weighed, since it would bring takedowns in sooner. It would turn a whole backup into one for which `recover` must ask a question.
- A timer would overwrite the last copy of a lost version within minutes of a careless `recover`, or of a start on an old disk. So a run refuses an origin that doesn't continue the backup's checkpoint.
- Objects come over the TLS port. The public one gives them by hash too, but in the clear, and the record is the admin's alone.

**Measured** on the stand-in with 500,000 files in 4.7 GB, in memory, with the origin on the same four cores of a busy machine:

| | Time | Written |
|---|---|---|
| First run, three times | 11.0, 11.5, 11.7 s | 4.7 GB |
| `mirror --once`, alternately | 14.0, 12.0, 11.3 s | 4.8 GB |
| Nothing changed | 0.045 s | 42 kB |
| After a small change, three times | 0.093, 0.112, 0.088 s | 0.44, 3.55, 0.35 MB |
| `verify` | 6.7 s | |

With 200,000 files, 40 runs had a kill at a random moment while publishes went on, and 30 were cut short. No file in `data` changed, progress was kept, and the result verified.
With 500,000 files, 60 runs that were each killed after 1.5 s didn't finish the first backup, and the next, unhindered, did. Which step needs longer than that was not traced.
