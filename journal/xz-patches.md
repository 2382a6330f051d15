# Patches for xz

## The problem
Three changed stanzas cost a mirror 65 MB of ten `Packages.xz`. At 1 Mbit/s that is nine minutes, with a publish every five. But seeing through xz takes seconds of CPU for each file, which no fast mirror should wait for.

## The coding
LZMA's coding adapts from the start of a block, so a file can't be cut into segments as gzip's can. And after an edit the compressor never falls back into step: about a quarter of the later matches differ.

| Option | For and against |
|---|---|
| Compare tokens as bytes, as for gzip and zstd | Each differing token is an edit and a full distance. For `zstd -19`, which behaves alike, that saves only two thirds. Not built |
| An edit of the text, and a list of the tokens that differ | A prototype sent 474 kB, and held both files in 430 MB |
| **Range-code each new token, given the old file's tokens and text at the same place** | One pass, with four dictionaries of memory. No edit of the text is needed: the old text only predicts, and a wrong prediction costs bits |
| Also guess the nearest occurrence | An estimated 30 to 45% less, but mirrors would have to search. Not built |

One description of each format runs in both directions, so the encoder can't drift from the decoder. By `experiments/xz`, with CPU times from a busy machine:

| Debian 12's `Packages` | File, kB | Recipe, kB | Make, s | Apply, s |
|---|---|---|---|---|
| `xz -6`, 3 stanzas | 8,917 | 473 | 3.6 | 3.3 |
| The same, 100 stanzas | 8,917 | 574 | 3.7 | 3.3 |
| `xz -6e -T2`, 3 stanzas | 8,790 | 667 | 4.3 | 4.2 |

## Who waits, and who works

| Option | For and against |
|---|---|
| Put xz last in the version's patch | Every mirror's gzip patch would wait half a minute for it |
| A second patch, announced with the version | The origin makes it for a fleet that may have no slow mirror, and every relay fetches it in case. Mirrors of 0.7.0 refuse a note with a new line |
| **A second patch that is made when a mirror asks** | Costs only the servers between that mirror and the origin. A slow mirror loses 1.5 s in finding that it is slow, and makes one more request for each long sync |

The mirror goes by what is arriving now. A remembered rate is missing after a restart, and a fast mirror that guessed low would wait half a minute.
A lower priority for the origin's threads wasn't tried: a goroutine that the kernel holds back also holds up the collector. The maker's reads wait for the other patches instead.

## Measured
By `slipway-lab indexes`, with ten lists, a 10 MB package, and a mirror with one core at 1 Mbit/s. Everything ran on three cores of a busy machine, once or twice.

| Format | Served after | Target | Received, with the package | Mirror's CPU | Mirror's memory |
|---|---|---|---|---|---|
| gzip | 90 s | 100 | 11 MB | 4.6 s | 70 MiB |
| zstd | 90 s | 100 | 11 MB | 4.9 s | 81 MiB |
| xz | 168 s | 200 | 15 MB | 35 s | 152 MiB |

One run of zstd had not finished after six minutes, while other runs took its origin's cores. A mirror then waited 23 s at the most for a pending patch, whatever its link, which is the likely cause.
It now waits for a quarter of the time that the whole files would take.

That wasn't the whole cause. A later run took 736 s and 89 MB, and left no log. A repeat showed a mirror that had just started assuming 10 Mbit/s, and so allowing 18 s, of which the patch took 11 beside the package.
Its limits now grow if the link proves slower meanwhile. One run since took 90 s.

## The origin's check
Ten xz lists reached a gigabit mirror after 8 s on three cores, where 0.7.0 took 0.9. The leader unpacks each once, [to judge the tree](resulting-tree.md), and that was nearly all of its CPU. No slow patch competes, since none is made until a slow mirror asks.
Followers unpack each list once too, but on one core and up to 30 s later, so as to be ready to lead.

We had decided that no other decoder would cure it. But the library took twice as long as `xz -d`, and the patches' decoder could be made as fast as that. These are the CPU times for one list, beside `xz -t` 5.4 in turn on a busy machine:

| Decoder | Times that of `xz` |
|---|---|
| The library, judged by the origin's CPU | About 2.3 |
| A reading half of its own, with its state passed by value, and `if` to choose between ranges | 1.36 |
| Masks in place of that `if`, which Go compiles to a branch when the result leads to a load | 1.10 |
| **Without loading both children of a node ahead** | 1.02 |
| With no branch to refill the range either | 1.12 |

It replaces the library in the check, and the reading direction of the coder in patches. Fuzzers hold it to the encoder, and to another program's.
On three busy cores it took ten lists from 10.4 s to 5.6. On quiet ones:

| Cores | Served after, in 0.7.0 | Now | The origin's CPU |
|---|---|---|---|
| 3 | 0.9 to 1.0 s | 3.7 to 4.1 s | 7.7 to 8.4 s |
| 16 | 0.7 to 0.8 s | 1.6 to 1.7 s | 8.6 to 9.1 s |

A list [in blocks](../docs/reference/publishing.md#what-an-index-costs) is unpacked only where a block is new. For one list on busy cores that took the origin 0.2 s of CPU, against 1.7 for one block, and 5.3 with the library.

## What remains
- At 10 Mbit/s, behind that busy origin, the mirror took whole files: 65 s. Where the break-even lies wasn't measured.
- A fast link that is metered has no setting of its own.
- Fast mirrors still get xz later than from 0.7.0. Unpacking takes about 0.7 s for each list and can't be split among cores, so the limit is 2.3 s more on three cores and 0.7 s on ten. We take 2.8 and 0.9.
- The check doesn't begin during the upload. That would hide at most the upload's own time, 0.2 to 0.4 s here, but all of the check behind a slow uplink. The origin would need each file's name before its chunks, and a way to hand a half-read list to the request.
