# Sending from the packs

**The problem.** A mirror refused its 469th download on any machine. With 400 readers at 1 MB/s it used 60 to 130 times nginx's CPU, since a response that found no
memory read and hashed a whole chunk for each 16 kB. Whatever a response holds while it waits, a slow client holds, so the aim was to hold nothing.

Figures are seconds of CPU for each GB, with two cores for the server, over loopback. "Xeon" is a busy shared VM, and "EPYC" a quieter one. nginx itself costs 0.14 on the
first and 0.48 on the second, so the ratios differ far more than the mirror's own cost does. [The page of earlier figures](earlier-figures.md#downloads) has the EPYC's.

## The roofline

Each response must check each frame's CRC, so it must load every byte once, which nginx never does. On the Xeon, for 160 kB frames of a cached file (`experiments/check-cost`):

| Way to check | Cost | |
|---|---|---|
| Only loading the bytes from a lasting mapping, with prefetches | 0.10 | The floor. With nginx's own cost, 1.7 times nginx for packages and 2 times for slow readers |
| `pread` alone | 0.18 | |
| **`pread` and Go's CRC-32C (kept)** | 0.26 | The CRC is 0.06. `klauspost/crc32` was no faster. |
| A lasting mapping and Go's CRC | 0.23 to 0.26 | It needs assembly to reach the floor, counts the packs as resident memory, and turns a bad sector into SIGBUS |
| A mapping for each frame | 0.30 to 0.33 | |

## What each change gained, on the Xeon

| Change | Load | Before | After |
|---|---|---|---|
| CRC in place of SHA-256, and `sendfile` (not timed apart) | packages; ISO | 2.31; 1.69 | 0.56; 0.52 |
| CRC alone | a 4 KiB range | 304 µs | 126 µs |
| Nothing read twice, with the next row | 400 slow readers | 13.6 | 0.91 to 1.05 |
| A socket may hold a fifth of a second of its own rate, not 16 kB | the same | 1.15 | 0.87 |
| 250 open packs, not 96, for a store of 166 | the same | 1.05 | 0.87 |
| No SHA-256 after decompressing | four indexes | 3.39 | 2.52 |
| A full heap cache takes one chunk in 32 (replaced; `4ccd890`) | the same | 2.52 | 2.04 |
| A heap cache with room for all, at 2 GB (replaced) | the same | 2.04 | 0.51 |
| **Plain copies on disk, in 200 MiB** | the same | 2.04 | 0.38 |
| The same | 200; 2,000 slow readers of an index | 1.40; 4.94 | 1.07; 1.10 |

On the Xeon that leaves packages at 3.2 to 3.9 times nginx, the ISO at 5, ranges at 10, indexes at 3 and slow readers at 8. Slow readers miss their target of 2.5 on both
machines. A third of their cost is the check, a quarter `sendfile`, and the rest waking up. Much deeper sockets gained nothing (0.87).
Packs that were read from the disk are 15% cheaper than ones just written, probably for their larger folios.

## Choices

**An extent pins nothing.** Counting references to open packs would have needed rules in compaction, erasure, the disk limit and the pool of descriptors, and a stalled client
could have held each up. Instead a response borrows the descriptor for one system call. If the pack has gone, it looks the chunk up again and carries on at the same offset.

**`sendfile` was wrong.** The other figures here were taken with it. We had judged the gap between check and send harmless, and the fault runner then got [wrong bytes](bugs/sendfile-sends-unchecked-bytes.md) through it.
Responses now write the memory that they checked. That change alone, on the busy Xeon with `serving --size 500MB --for 2s` (medians of three; the builds ran one after the other):

| Load | `sendfile` | Checked writes |
|---|---|---|
| Packages | 0.43 | 0.59 |
| An ISO | 0.42 | 0.53 |
| 400 slow readers | 0.90 | 1.07 |
| Four indexes | 0.41 | 0.49 |
| 2,000 slow readers of an index | 1.22, in 152 MiB | 1.44, in 163 MiB |
| 19,000 downloads, with `--size 1GB` (single runs) | 1.02, at 10 Gbit/s | 1.51 at 10 Gbit/s, and 1.65 at 9 |
| A change's worst lag there | 0.37 s | 1.5 and 1.8 s |

In that crowd most bytes are read twice. We guessed that larger second reads would save system calls: 72 KiB more gave 1.48, and 256 KiB more gave 1.84. Neither was kept.

**Plain copies are files.** We first meant to keep decompressed chunks in the heap and let `--memory` size that. But the heap must give way to a crowd, which is when
it is needed. A `memfd` has the same fault. Files cost disk writes, so those are held to 1 MiB/s after the first filling. With under 128 MiB of room there are none, and text costs 2.5.

**`net/http` is told afterwards.** Its `ReadFrom` holds a 32 KiB buffer even for `sendfile`: 64 MB for 2,000 downloads.

**Mirrors no longer give way to readers.** The busiest host used to lose a request when the server was full, and beside single downloads that was always a mirror.
Finding it also scanned every connection, and now samples 256.

**A host's share of a full link follows the number of hosts.** At 32 connections, a greedy host took four fifths beside another's eight, and a campus a seventh beside 200 others.
They now get a half and a third.

## Readers must leave the CPU too

With 19,000 downloads, a 10 MB change took 0.25 s on the Xeon at two thirds of two cores, and we took the target for met. On the EPYC, at nine tenths, it took 19 and 24 s.
Go attends to ready sockets in order, so each exchange of a transfer waited behind thousands of readers. A limit on running readers wouldn't help, since the queue is in the poller.

The link now times that queue with a pipe while a version is fetched or relayed, and halves the readers' rate while it is over 10 ms. On one overloaded core with 12,000 readers, a run
without that hadn't ended in 60 s. With it the lag's median was 0.46 s and its worst 2.6 s, and readers got 721 MB/s where the core could give about 850. The announcement itself still waited its turn, and [a gate](send-cost.md#what-was-kept) has since replaced this.

## Ten times the clients

At 400,000 sessions an hour, 264 of a region's 1,939 had failed on real machines. Their records are lost, but the lab failed any session beyond 448 under way, whatever the rate. For these runs that bound was raised tenfold.
Three runs of 60 mirrors with 800,000 an hour, all from one address, while the leader and a tenth of the relays froze:

| Sessions | Failed | Most under way | p99 |
|---|---|---|---|
| 8,040 | 0 | 135 | 2.7 s |
| 8,778 | 0 | 1,216 | 14.6 s |
| 7,784 | 0 | 451 | 18.7 s |

The usual bound would have failed sessions in two of them, so they are not passes. A review restored it, and the lab counts such sessions apart. The old server was not run at this rate, and the slow sessions were not traced.

## The commands and the mount

50,000 files in 580 MB, and a 1 GiB ISO, into tmpfs on the Xeon. One run each.

| | Slipway | Instead |
|---|---|---|
| `get`: a small file; the ISO | 0.037; 1.33 s | curl 0.014; 0.99 s. rsync 1.32 s |
| The tree: `get`; `checkout`; `checkout` again | 1.34; 2.07; 0.06 s | rsync 2.36; again 0.80 s |
| The mount: the ISO | 1.73 s | a folder 0.22 s |
| The mount: `tar`, first; again | 9.6; 3.3 s | a folder 0.72 s |

`tar` waits for the mount twice a file, to open and to read. Fetching middling files with their block didn't help (11.9 s). The process that lists ahead now also reads files into the
kernel's cache. In turn, when the machine was busier, the first `tar` took 27 and 20 s without that and 6.4, 11.4 and 11.3 s with it; a second took 7.5 to 9.7 s either way.
What is left is the open, which [takedowns need](mount-only-answers.md).

On an idle EPYC, `experiments/send-cost/mount-tar.sh` later gave these for 40,000 files, in three runs: a folder 0.45 to 0.58 s, the mount 5.8 to 6.5, and again 3.1 to 3.6. With `tar` and the mount on one core, that last was 2.0 to 2.5.
In a profile of the second `tar` on a busy VM, answering the open was 4% of the mount's CPU, and the kernel's sleeping and waking over three quarters. So a cache of inodes would gain nothing, and none was built.
Even on one core, an exchange for each file leaves `tar` at about four times a folder's. Polling the device, or FUSE over io_uring, might save the wake-ups across cores, and neither was tried.
