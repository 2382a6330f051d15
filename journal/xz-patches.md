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

## What remains
- At 10 Mbit/s, behind that busy origin, the mirror took whole files: 65 s. Where the break-even lies wasn't measured.
- A fast link that is metered has no setting of its own.
- Ten xz lists reach a gigabit mirror after 8 s on three cores, where 0.7.0 took 0.9. That is so with slow patches or without. The origin spends 19 s of CPU, most likely in unpacking them [to judge the tree](resulting-tree.md).
  No other decoder would cure that. For 20 MB of Debian's list on a busy host, ours took 0.70 s of CPU, a Go port of XZ Embedded 0.50 to 0.60, and `xz -d` itself 0.36. At our rate ten lists of 50 MB take 17 s, which fits.
  So we kept the decoder and the check. `xz` takes over 30 s to make each of those lists, and a publisher who minds can ship gzip or zstd beside it, which the origin reads instead.
