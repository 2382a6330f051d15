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

## The third try

The aim was to bring a publish back to 0.8.0's time, and lose no key that is found today. **For xz and bzip2 that was missed,** and can't be met while they are searched: 0.8.0 didn't decode them.

A model published the source tarballs of 14 Debian packages, and 12 `.deb` files, to one node. These are the publisher's seconds of CPU in three alternating runs, on three cores of an overloaded machine. Wall times there varied threefold.

| | 0.8.0 | Before | After |
|---|---|---|---|
| `.deb`, 170 MB | 1.0 to 1.3 | 1.0 to 1.5 | 1.1 to 1.8 |
| gzip, 41 MB | 1.5 to 1.8 | 1.7 to 1.8 | 1.7 to 1.9 |
| zstd, 107 MB | 2.7 to 3.4 | 3.3 to 3.8 | 3.2 to 4.1 |
| xz, 89 MB | 0.8 to 1.3 | 11.2 to 12.7 | 9.0 to 10.3 |
| One xz, 7 MB | 0.1 to 0.2 | 0.8 | 0.7 to 0.8 |
| bzip2, 30 MB | 0.3 to 0.4 | 10.4 to 14.7 | 3.9 to 5.0 |

So packages and gzip had lost nothing, zstd little, and the worst was bzip2, which nobody had timed. RPMs and zips weren't timed.

| Change | Gain |
|---|---|
| **Our own bzip2 decoder** | About a third of the CPU is left. Undoing its sort is a walk through 3.6 MB that waits for memory at each byte, so the C program took 10.3 s too. Sixteen walks now run together, and take 0.7 s. |
| **No xz checksums in the search** | 6% of a profile. A block with a wrong one no longer hides those that follow. |
| **Windows are searched on other cores** | Takes 11% of a profile off the decoder's goroutine for xz. It wasn't timed alone, and shows in no figure above. |

On 32 cores of a host that was short of CPU, without the 7 MB file, xz took 2.1 to 4.5 s against 0.8.0's 0.4 to 1.4. bzip2 took 4.6 to 8.7 s there, which is no better than the old decoder did elsewhere. That wasn't explained, and wants a quiet machine.

**The limit.** `xz -t` takes 7.5 s for those 89 MB, and our decoder 7.3 to 8. Each bit's odds depend on all that came before, so a block can't be split or skipped, and 22 of the 23 files are one block.
One such file goes at 10 to 13 MB/s, beside its upload, which hides it on a link of 100 Mbit/s. Several files use a core each.

| Not built | Why |
|---|---|
| Decode an xz's blocks side by side | Helps only files from a threaded xz, and takes a block's whole text for each core. It is the next step if those become usual. |
| Read ahead in the decoder's own goroutine | The budget against bombs would then depend on timing, and so would a verdict. |
| Remember which contents were clean | The hash is known only after the file has been read. It would most help a whole tree that is sent again by `--tar` or `--base`. |
| Leave indexes to the origin, which decodes them anyway | It would see a key only after the upload, and not in a stage. |

**Wrong guess:** that both sides search. Only the publisher does.

## The fourth try

The aim was to find a key far into a package, and leave ordinary publishes as fast. These are seconds of CPU to build the objects of 175 packages of Debian sid, 66 MB in all, in three runs on a busy machine.

| | All 175 | The largest, 3.1 MB |
|---|---|---|
| Every package searched throughout | 6.9 to 7.3 | 0.31 to 0.34 |
| **Only those that list a key's file**, which none of these does | 0.41 to 0.47 | 0.010 to 0.013 |
| Of that, reading the lists | 0.07 to 0.11 | |

**The first row can't be hidden.** More cores help an import, at 15 times its CPU, but not one package: an xz block is decoded by one core, at 10 MB/s. So a package of 10 MB would wait a second on any link faster than 80 Mbit/s.
Nor can the search follow the publish, since the key is public by then. And nothing short of decoding shows whether LZMA holds some text.

**What was built.** A key gets into a package as a file that the build swept up, under the name that `init` or `grant -o` gave it. A `.deb` begins with its `md5sums` and `conffiles`, and an RPM with its header.
If those have a name that ends in `.key` or `.env`, an `origin-N.toml`, or the word slipway, the package is searched throughout. Of 972 packages on one Debian 12 system, one has such a name.

**What remains** is a key under another name or inside another file, far into a package; and a `.conda` or `.pkg.tar.xz`, whose list isn't read.
