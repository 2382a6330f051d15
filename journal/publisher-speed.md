# Where the publisher's time went

**The problem.** Release 0.1.0 missed three targets: a small publish (174 ms), a scan of 2 million files (4.6 s) and a first import (57 s).
[The working copy](working-copy.md) has the design. This page has what was serial or wasteful in it.

All figures are from a 32-core VM shared with other work, at a load of 25 to 70 unless said, with data in tmpfs. Builds took turns, so trust
the ratios and the CPU times. One SHA-256 pass ran at 1.5 GB/s there.

## The 32 MB index
Cutting, hashing the chunks and hashing the whole already had a goroutine each, so we expected the time of the slowest, 21 ms. It took three
times that. The profile had 16% of the CPU in page faults and 17% in the collector: a process that lives for 0.1 s pays for every new page.

| Tried | Result | Kept |
|---|---|---|
| Our own cutter, in the caller's buffer | 1.66 GB/s on text, against the library's 1.55 | |
| Unrolled four times | 1.65 GB/s: each byte still waits for the sum before it | |
| Two bytes a step, their table values added first | 2.4 to 2.7 GB/s on text, and 2.8 to 3.0 on archives against 2.1 | Yes |
| Chunks lent and copied into pooled batches, not cloned | Faults **rose** from 9,700 to 14,100 | |
| Batches and zstd encoders from plain free lists | 8,900 faults; the encoders' part took CPU from 270 to 219 ms | Yes |
| `GOGC=400` | 330 to 285 ms of CPU, but a scan of 1 million files went from 130 to 320 MB | |
| A ballast of 48 MiB instead | One collection, at start-up; 248 ms of CPU against 278 with `GOGC=400` | Yes |
| `GOMAXPROCS` of 4 or 8 | 107 ms against 118, within the noise | |
| Sending a large file's last batch without waiting for other files | 102 ms against 101 for a routine publish, on loopback | |

**Wrong guess:** that `sync.Pool` means reuse. It keeps one item for each core that asks, and goroutines wander. Each new zstd encoder reads its
1.25 MB of tables before it writes them, which faults every page twice and interrupts every other thread: 63 of one publish's 330 CPU-ms.

The cutter is now ours, which is a risk to the format. A test holds it to the library's cut points, also at the edges of its buffer.
What is left on the publisher's side is one SHA-256 pass, which can't be split, beside the origin's own pass ([publish path](publish-path.md)).

## The scan
The calls were relative to open folders already, and the walk used 11 cores. Two fifths of its CPU were the record: two seeks for each folder, and one for
each name of a wide folder, through block caches that all workers share.

Now a worker reads straight on through any subtree of up to 256 entries, and hands that piece on with the task. A wide folder's recorded names
are kept, up to 262,144, so its listing needs no seek. At 1 million files, after seven small publishes:

| | Wall, s | User, s | System, s |
|---|---|---|---|
| 0.1.0 | 1.24, 1.28 | 7.3, 7.5 | 6.4, 6.4 |
| Reading on | 0.63, 0.66 | 2.7, 2.6 | 5.4, 5.3 |

Two thirds of what remains is the kernel's `lstat` and listing. The record's format did not change.

## The import
With 1 million files in 10 GB, each upload of 2 MB waited 85 ms with 32 in flight, while the origin used six cores: the serial part was the origin's
store. With that mended, and the changes here, the wait was 31 ms and the import went from 21.0 to 13.7 s, 5 s of it the origin's commit. On our side:

- **The first record** took 2 s at 2 million files, after the version was printed. It is now drafted during the commit and renamed into place.
- **A tar's reader** spent 6.7 of its 8.9 s, at 2 million tiny files, in `archive/tar`, which checks every header for ASCII and parses times and owners.
  Plain headers are now read by 50 lines of ours, and the reader takes 3.4 s, half of it in the pipe. The price is a second parser, so it takes only
  headers that are plain in every way, and a fuzz test compares it with the library. A tar with a PAX record for each member gains nothing.
- **zstd** is half of the publisher's CPU. The fastest level was tried again for small files only, and again not taken:

  | Files of up to 4 KiB | Default: size, MB/s | Fastest |
  |---|---|---|
  | The stand-in's recipes | 0.415, 58 | 0.429, 71 |
  | Go's source | 0.485, 54 | 0.519, 73 |
  | Debian's documentation | 0.495, 51 | 0.513, 76 |

  It would save a quarter of that CPU once, for 3 to 7% more bytes on every mirror and in every update.

A tar's members are still merged three times on one core: to resolve links, for the receipt's digest, and to be sent. That is 3.2 s at 2 million.

## Other shapes
At 200,000 files, on four cores:

| Shape | Before | After | Cause |
|---|---|---|---|
| `--dry-run` of a renamed folder | 22.5 s | 4.5 s | A round trip for each manifest node in turn; now 32 at once |
| `checkout` of that rename | 11.7 s | 7.1 s | Removals ran on one core, each opening its path from the top |
| Every path listed | 1.1 s | | |
| Every file touched | 2.6 s | | Read again, and nothing sent |

**A renamed folder is still read again.** Its files keep their fingerprints, so a sort could match them with the deleted entries. But reading was 1.1 s of
a 5.3 s publish, and most of the rest was the origin's commit. And a fingerprint has no device: two read-only images with fixed times can give
different files the same one, so trusting it at another path could publish wrong bytes. With large files on a cold disk the reading would dominate.

## In all
With the origin's and the store's changes of the same day, at a load of 18 to 48, by `slipway-lab bench ROW... --seed 7`. Each figure is one run.

| Rows | | 0.1.0 | After |
|---|---|---|---|
| `import publish scan --bytes 2GB` | Import of 2 million tiny files | 27.7 s, 584 MiB | 13.6 s, 706 MiB |
| | Scan | 2.55 s, 142 MiB | 1.42 s, 243 MiB |
| `import publish replicate --files 50000 --bytes 100MB` | Small publish to three nodes | 212, 179 ms | 104, 98 ms |
| `huge` | A file of 5 GB | 13.2 s | 5.2 s |
| `wide` | One of 500,000 files changed | 0.82 s | 0.76 s |
| | The folder renamed | 6.2 s | 5.6 s |

The ballast and the excerpts cost a scan 100 MiB. One very wide folder gained little, probably because one worker reads its record and then its listing.
