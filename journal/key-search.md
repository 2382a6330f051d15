# How far to search for Slipway's own keys

0.5.0 decoded every archive and compressed file that it published, to look for a key. Debian packages then imported at 22 MB/s on six cores, 18 times slower than random
bytes, and a profile was nearly all LZMA. 400 GB would have taken five hours.

The limit is the speed of random bytes, which costs the publisher 6 s of CPU for a GB. Decoding xz costs 240 s for a GB. To stay above 0.8, at most 0.6% of the bytes
can go through that decoder. These are the sizes of Debian 12's 63,640 packages:

| Up to | Of the packages | Of the bytes | Speed if those are decoded, calculated |
|---|---|---|---|
| 16 KiB | 23% | 0.11% | 0.96 |
| **32 KiB** | 38% | 0.31% | 0.89 |
| 64 KiB | 52% | 0.68% | 0.79 |
| 256 KiB | 73% | 2.3% | 0.52 |
| 1 MiB | 87% | 6.6% | 0.27 |

The mistake to catch is an archive of the folder that `init` wrote, or of a fleet's keys. At an estimated 200 bytes for a compressed key, 600 don't fit in 32 KiB.
So the fast decoders (gzip, zip and zstd) get 256 KiB, which is the window that the plain search holds anyway.

| Option | Outcome |
|---|---|
| A faster xz decoder | C's gains only twice |
| Decode the start of every file | Not built: every package would pay, and a key is no likelier at the start |
| A budget for the whole publish | Not built: whether a key was found would depend on the order of the files |
| Pass over every `.deb` and RPM | Not taken: a small package that installs a mirror's key is a likely mistake |
| Skip what the origin already holds | Not taken: held isn't published, and a key that was allowed at one path would pass at any other |
| **Search small files in memory** | Below |

With the file in memory, each magic number is tried where it stands. The buffer that rewound, the withheld bytes, our xz framing and three allowances are gone: 559 lines became about 190.
A cut-off member no longer hides the next, which closes [a known gap](bugs/new-key-search-misses-members.md), and xz's x86 filter no longer hides a key.

| Speed against random files of the same sizes | Before, one run | After, three runs |
|---|---|---|
| 12 Debian packages, 177 MB; 32 cores | 0.06 (36 MB/s) | 1.11 to 1.15 (617 to 691 MB/s) |
| Those, with packages under 32 KiB in Debian's proportion; two cores | 0.05 | 0.88 to 0.98 |
| 276 Go modules, 234 of them under 256 KiB; two cores | 0.15 | 0.90 to 0.93 |
| 2,000 packages, **all** under 32 KiB (seven real ones, with differing dates); two cores | 0.05 | **0.05 to 0.06** |

The last row is a miss. Each such package costs 4 ms of CPU, so all 24,000 of Debian's cost 100 s on one core.

**What it costs.** A compressed key in a larger archive is now published. A key that stands uncompressed, as in a plain tar of any size, is still found.

**Searching again.** A working copy's file that is probably unchanged is [only hashed](scans.md). A tar, or a tree with `--base`, has no record, so its small archives are searched each time.

## The second tar parser stays

`readPlainHeader` is 80 lines beside `archive/tar`. Three alternating imports from a tar file on 32 cores:

| | With it | With the library alone |
|---|---|---|
| 200,000 files, 2 GB | 2.8 to 3.2 s | 4.1 to 4.3 s |
| 400,000 files, 100 MB | 3.1 to 3.5 s | 5.5 to 6.2 s |

**Wrong guess:** that the origin's commit would hide the difference. A tar is read twice, on one goroutine, and nothing else can start during the first pass.

## The second try

Since 0.7.0 [larger files are searched again](bugs/key-in-a-larger-archive-is-published.md), at first but for the slow decoders. The 240 s above were the library's, so our own decoder was timed, once, on a busy machine:
175 packages of Debian sid, 66 MB that unpack to 239 MB, took 5.2 s to decode and 0.4 s to search. That is 85 s for a GB, 14 times what the publisher otherwise spends.

| Option | Outcome |
|---|---|
| Decode everything | Not taken. Calculated: 400 GB of packages would cost nine hours of CPU, and one of 100 MB would hold its publish for 8 s. Removing one case of `deepLevels` does it. |
| Spare what `filename.KindOf` calls a package | Not taken: that is any archive with a number in its name, such as `backup-2027-01-10.tar.xz`, the likeliest mistake of all |
| **Spare only what a package manager's tools wrote** | Backups, source tarballs and zips are searched in full. A key built into a large package is still published. |
| A goroutine for each member that outlasts a window | Not built. One goroutine that reads the streams in turn needs no more than decoders that stop at their ends, and the search of windows still covers a member's start after a damaged one. |
