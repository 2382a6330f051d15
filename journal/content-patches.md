# Making the bytes follow the edit

## The problem
Chunks are shared only when they are identical. Three changed stanzas in Debian 12's `Packages.gz` cost each mirror 8 to 11 MB, since an edit changes every later
bit. Thirty rows of a SQLite index cost 3.9 MB, and 8,000 packages that differed in 16 bytes each cost 105 MB. [Deltas](deltas.md) had covered only manifest nodes.

## Seeing through gzip
A search found Puffin (C++, with a port of its applier to Rust) and preflate (C++ and Rust), and nothing in Go. zstd's raw dictionaries were already known to need
their best level, and 2 s, for a 32 MiB base. So the differ is ours too: a hash of every sixteenth place, and a first try just after the last copy, which is
what follows a changed distance.

Inflating and compressing again would need the publisher's compressor, and seconds of every mirror's CPU. Undoing only the Huffman layer needs neither. Spelled
as bytes, the tokens go through the same differ as any file. `experiments/patches` prices one pair; here three real security updates, on a busy machine:

| `Packages` by | Whole, kB | Patch, kB | Make on 1 and 4 cores, ms | Apply, ms |
|---|---|---|---|---|
| gzip -9 | 10,820 | 14.7 | 728, 229 | 305, 93 |
| zlib | 10,731 | 11.9 | 621, 200 | 287, 81 |
| pigz | 10,850 | 19.7 | 647, 206 | 243, 72 |
| gzip --rsyncable | 612 | 12.1 | 139, 53 | 30, 9 |
| Go | 10,415 | 68 | 614, 180 | 238, 59 |
| libdeflate | 10,675 | 130 | 676, 189 | 232, 64 |
| 10 MB of noise | 10,000 | none | 1.5 | |

gzip's file has 2,200 blocks, and an edit shifts every later one, so all their tables change. At 60 bytes or so each they would be most of the patch, and are
worked out as zlib does instead. Go's and libdeflate's are sent, at 25 to 55 kB. Predicting those too would be two more algorithms frozen into the format.
libdeflate's tokens also stay different for up to 2 MB after an edit, until its blocks fall back in step. Eight other edits cost it 15 to 78 kB.

The floor for applying is one decode and one encode of 9 million tokens, and two hashes: about 150 ms. Taking the branch between literal and match out of
counting and coding gained a sixth. The first try gained nothing, because the compiler turned `min` back into branches.

## Parsing in pieces
The first maker parsed each file from its start. That was 120 ms that no core could share, and it made `--rsyncable` take 260 ms for 600 kB. A mirror at
100 Mbit/s rightly gave up on it in two runs of three. Now a piece begins wherever a block's header is found, and only what is near a changed chunk is read: 53 ms.

I thought a header with complete codes couldn't occur by chance. In eight edits of one file it did twice, and each left a megabyte unparsed and so in the patch.
A guess now counts only once three blocks follow from it.

## Who waits
A patch is ready about 0.2 s after the commit. The choices were these:

| | Costs |
|---|---|
| Hold the acknowledgement, or the announcement | Every publisher, or every fast mirror |
| Announce at once, and let mirrors ask whether there is a patch | A round trip on the routine change, which has none |
| Announce at once, and fetch whole objects until a patch turns up | 2.5 MB at 100 Mbit/s, and the origin's link |
| **Sample first, and promise a patch in the announcement** | The sample: 2.5 ms for the routine change, 0.3 for a small one and 55 for 8,000 renamed packages, beside the commit |

The promise is signed. Otherwise one relay could have the whole fleet wait at every publish. The announcement first waited only 0.2 s for the sample. A busy
node missed that on 8,000 files, and the mirror took 105 MB, so it now waits up to 2 s.

Each origin node makes the patch itself, with the same result. Fetching it from the leader would save the followers 0.7 s of CPU and cost a protocol, a hop,
and the patch whenever the leader died.

## The slack
By time alone a mirror on loopback should never take a patch, and one at 100 Mbit/s never that of an `--rsyncable` file, which arrives whole in 50 ms. But
volunteers pay for bytes: 10 MB every five minutes is 86 GB a month. So a patch may be 0.25 s later than whole objects. That is a real loss on the
fastest links, and the only one that was chosen.

## Clients and publishers
A client applies the mirrors' own patches, so a server computes nothing for it. That was what ruled out [a delta for each client](deltas.md#returning-clients).
It can't know its link in time, and assumes 100 Mbit/s, so one that is over 15 edits behind fetches the file. A slower client would gain from longer chains.

A publisher has overwritten its bases. Fetching them again would cost what the patch saves, so it keeps copies, but only once its uploads have proved slow.
The first publish measures, the second copies, and the third is patched.

## What it costs
- An origin node's peak memory went from 43 MiB to between 200 and 290 while it patches a 12 MB gzip file, and a mirror's from 37 to about 95.
- A mirror with one core spends 0.3 s on such a file.
- A mirror that takes whole objects also fetches the patch, which at the worst is three quarters of their size.
- A kept patch has the literal bytes of its edits, so whatever withdraws a file must drop the patches too.
