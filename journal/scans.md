# What 0.5.0's guards cost a scan

A small publish by a scan of 200,000 files went from 241 to 502 ms in 0.5.0. The lab's tree is on tmpfs, where a write through a mapping moves no time, so since
[bug 11](bugs/011-edit-never-published.md) every scan there reads every file. On ext4 the loss was a sixth: the test for a disk that ignores case was 7% of a profile, and a `statfs` for each folder 3%.

| A scan that finds no change: 200,000 files, 400 MB, two cores, median of five | ext4 | tmpfs |
|---|---|---|
| 0.4.0 | 0.68 s | 0.62 s |
| Before | 0.81 s | 2.06 s |
| A file that is probably as recorded is only hashed, and not searched, cut and offered to the origin | no change | 1.76 s |
| Then, a folder is listed first, and a listed name needs no test of its case; tmpfs isn't asked to write pages back | 0.72 s (0.66 to 0.76) | 1.52 s |

On 32 cores and ext4, five alternating scans took 0.19 to 0.27 s by 0.4.0 and 0.21 to 0.28 s now, both with a median of 0.25 s. So did those from before the change: there the loss is within the noise.

**On tmpfs the target is missed.** `slipway-lab bench scan --files 200000 --seed 7` on 32 cores gave 256 ms for 0.4.0, 478 before, and 425 and 444 now, in 165 MiB where it took 300.
Opening 200,000 files and hashing 2 GB is about 3 s of CPU, or 95 ms on 32 cores, so about 350 ms is the floor while every file is read. Every way not to read them loses an edit:

| Idea | What it misses |
|---|---|
| Take a lease, to learn that nobody has the file open for writing | A mapping made afterwards, whose page is read before it is written |
| Watch the access time, which `mmap` moves | `O_NOATIME`, and a `noatime` mount |

Neither was built. **What failed:** growing the table of descriptors ahead of the scan, on the guess that its growth stalls the workers. One run, on a busy host, took 603 ms.

**What it costs.** A file under 1 MiB that changes but keeps its size is read twice. A name that is made while its folder is being scanned is a little likelier to wait for the next scan.
