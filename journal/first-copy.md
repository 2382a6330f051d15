# A first copy against 17 rsyncs

A million files in 10 GB took 11.8 s to copy on 32 cores, where 17 rsyncs take 4.1. Both servers together used about 100 s of CPU, so the roofline is about 3.2 s,
and two thirds of the cores were idle. Profiles on three cores showed what runs one at a time: for each file, about 2 µs under the pool's lock, as much under the store's, and 1.4 in each of the walker and the prefetcher.

## What changed

| Problem | Change |
|---|---|
| Each object took the pool's lock, so every connection stopped for every decision | Arrivals are queued, and reported before the next event |
| The origin took its store's lock to make each object public, and began a goroutine for tiny folders | 128 at a turn, and only large subtrees are handed over |
| One zstd decoder gave out its tables in rotation | Each core keeps its own |
| The prefetcher read and hashed inner nodes again | It notes a few children as a node arrives: 1.3 to 0.6 µs a file |
| The walker waited for each step to be scheduled, and kept a map with 33-byte keys | Steps queue behind each other; keys have 64 bits: 1.3 to 0.7 µs |
| A near source got a lead of 64,000 objects, which left the collector little room | 24,000 |
| Each core keeps buffers | A mirror uses a core for each 12.5 MiB of `--memory` |

The first four went in together, as did the others, so only those with a figure or a row below were timed by themselves.

| s, on 32 idle cores, loopback and tmpfs | Straight after the import | Another copy |
|---|---|---|
| Before | 11.8, 12.7, 11.9 | 9.7, 11.0, 10.0 |
| The first four, with a stream for each reply and writes of 256 KiB | 8.2, 10.8, 8.3 | 7.2, 8.2, 7.3 |
| That, but with writes of 64 KiB as before | | 7.3, 7.3, 7.0 |
| With 12 sealers | | 7.1, 7.3, 7.3 |
| With 8 nodes sealed at a turn | | 7.8, 7.7, 7.9 |
| With a checkpoint for each GB | | 7.4, 7.7, 7.5 |
| With half the lead | | 6.2, 6.4, 6.2 |
| With 16 cores | | 5.6, 5.8, 5.5 |
| With 1 GB and `GOGC=400` | | 8.0, 5.3, 4.9 |
| **All, on another VM** | **6.5, 6.2, 6.2** | **5.0, 5.3, 5.2** |
| That, with 32 cores | | 5.8, 6.0, 6.2 |
| With 8 sealers | | 4.8, 5.4, 5.3 |
| With 8 sealers and 1 GB, and so 32 cores | | 5.5, 5.6, 5.6 |
| With a lead of 16,000 | | 5.1, 5.2, 5.2 |
| 17 rsyncs there, by the lab and over its veth pair | 4.1, 4.2, 4.0 | |

Slipway's rows time `mirror --once` from a script, on the lab's tree with seed 7. **The target is missed.** The copy now uses 70 s of CPU, or 14 cores, and more cores make it slower.
That points to the store's lock, under which each object still passes twice, but it was not confirmed.

**Wrong guesses.** I expected larger writes and shorter turns at the store's lock to gain most. They gained nothing.
And `IsPublic` is not a second lookup: it pays for the read of the index, which the object's own read then finds cached. It is unchanged.

## Writing a package once

A step could end inside a file, a request nearly always did, and a step's requests shared a pack. Now, past the first 32 MB, steps end between files.
A request runs on to its file's end if the link carries that in 30 ms, and each reply is a stream of its own.
Of 450 packages in 1,072 MB, the bytes that the background work would copy again went from 82, 80 and 82% to 11, 10 and 10%.

That is from an origin on loopback. Relays' lanes and slower links still cut files, and so does an upload: the origin's own store had 95%. There are now 32 streams' packs where there were 16, which was not timed on a spinning disk.

## What was looked at and left

Three cores of a busy VM, with 40,000 files in tmpfs.

| Gap | Finding |
|---|---|
| `tar` of the mount: 11.2 s, and 10.3 again, against 2.5 | Half of the mount's CPU is the system calls of FUSE, and its own `Open` and `Read` an eighth. Each open must [be answered](mount-only-answers.md), or a takedown wouldn't hold. |
| Packages under 32 KiB | 3 ms each, of which four fifths is LZMA's decoding. Only [not searching them](key-search.md) would reach the target. |
| Freeing a version | I suspected the comparison with a base. A build without it was no faster, in runs that varied tenfold. Not traced. |
