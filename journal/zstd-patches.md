# Seeing through zstd

## The problem
dnf and conda keep their indexes in zstd, and three changed stanzas cost each mirror most of the file: 60 to 70 MB for ten lists of Debian's size.

## The design
As for gzip, only the entropy coding is taken off. Given a block's tables there is one way to write its literals, and one to write its sequences once the last state is known. libzstd and
klauspost's encoder both end in the lowest state of the last symbol, so the format assumes it. A block that doesn't is sent as it is.

Offsets are the difference from gzip. A match reaches back megabytes, so an edit that changes a length changes tens of thousands of them.

| Option | For and against |
|---|---|
| Offsets inside the tokens, as for gzip | No new mechanism. By a rough count 150 to 300 kB an edit; not built |
| Decompress, and name each match by its place in the text | A prototype sent 34 kB at level 10 and 557 at 19. A segment would need 8 MiB of earlier text, and so all the segments before it |
| **Compare tokens without offsets, and predict each offset from its counterpart's** | Segments stay independent, and nothing is decompressed. Literals that the new file matches differently must be sent again |

The prediction needs to know how far each stretch of old text has moved. Each match with a counterpart votes on that, and the runs that agree are the segment's shifts. Far from an edit there is one.

## Measured
By `experiments/patches`, with zstd 1.5.4. Three entries changed, with their lengths. The CPU is on a busy machine, where gzip takes 0.76 and 0.5 s.

| File | Whole, kB | Patch, kB | Make, s | Apply, s |
|---|---|---|---|---|
| Debian 12's `Packages`, level 10 | 9,719 | 49 | 0.66 | 0.48 |
| The same, 100 stanzas | 10,462 | 92 | 0.78 | 0.53 |
| Level 3* | 10,755 | 380 | 0.90 | 0.50 |
| Level 19* | 8,502 | 3,062 | 1.4 | 0.40 |
| Part of conda-forge's `repodata.json`, level 16* | 6,298 | 327 | 0.56 | 0.28 |
| rpm's `primary.xml`, made from Debian's stanzas, level 10* | 5,928 | 48 | 0.48 | 0.30 |
| pacman's database, likewise, level 3* | 1,761 | 20 | 0.22 | 0.09 |

\* Before the last row of the next table.

| Tried | Gain |
|---|---|
| Looking for 8 bytes within 48 of the last copy, before hashing 16 | Level 3: 472 to 380 kB. Level 19: 3.4 to 3.1 MB. Level 10: 1%. I had expected it to close most of the gap to the prototype |
| Two loads for a sequence in place of six, copies of a fixed size, and sorting only the votes of pages that disagree | Making 0.90 to 0.66 s, applying 0.55 to 0.48 |

Ten lists at level 10, from the start of the publish until the mirror serves it. Old and new ran in turn, three times each, with two timed publishes in a run; the ranges have all six.
The rows ran at once, on separate cores of one machine.

| Mirror's link | Cores for everything | Before, s | After, s |
|---|---|---|---|
| 100 Mbit/s | 16 | 5.6 to 6.5 | 1.4 to 1.8 |
| 100 Mbit/s | 3 | 6.6 to 7.2 | 3.3 to 5.1 |
| 1 Gbit/s | 8 | 1.3 to 1.8 | **1.7 to 2.1**, by the patch |
| 1 Gbit/s | 3 | 2.4 to 3.1 | 1.8 to 2.3, by whole objects. Why that is sooner is not known |

## What it costs
- Level 19 costs the origin twice the CPU, and saves only two thirds. On a small origin, a mirror at 100 Mbit/s may be later than with whole objects; that wasn't measured.
- A mirror of 0.7.0 stops at the first segment of zstd, so those come last. In a real run it rebuilt the gzip file, warned, and fetched the zstd one whole.

## Gigabit mirrors
In the table above a gigabit mirror was 0.4 s later by the patch. The pending note gave the least time to make it, and left out applying it. And a mirror measured its link only in a sync that had no patch, over the whole of that sync.
The note now gives the expected times of both, and the mirror uses the rate that its scheduler measures. The two changes weren't timed apart.

By `slipway-lab indexes`, in turn on a quiet machine, three times each. The ranges have all six publishes, in seconds:

| Ten lists | Cores | 0.7.0 | Before | After | Received after |
|---|---|---|---|---|---|
| zstd, 1 Gbit/s | 8 | 1.8 to 2.5 | 1.9 to 2.5 | 1.4 to 1.5 | 92 to 102 MB, from 0.2 |
| zstd, 1 Gbit/s | 3 | 2.0 to 2.9 | 1.9 to 2.5 | 1.9 to 2.1 | The same, as before |
| gzip, 1 Gbit/s | 8 | 2.7 to 3.0 | 2.3 to 2.8 | 2.0 to 2.2 | 104 to 114 MB, from 0.1 |
| zstd, 100 Mbit/s | 3 | | 4.0 to 4.3 | 3.8 to 4.2 | 0.23 MB |
| gzip, 100 Mbit/s | 3 | | 5.6 to 6.1 | 5.4 to 5.6 | 0.14 MB |

So such a mirror now buys half a second with 100 MB. A patch may still be 0.25 s later than whole files.

**The doubled bytes.** A gigabit mirror had been seen to fetch 124 to 135 MB on three cores, and 61 to 71 on eight. I first looked for objects that came twice, and found none. In these runs 0.7.0 did the same: 53 to 67 MB or 127 to 144, where the whole files are 92 to 102.
It compares zstd by bytes, which gives a large patch. If that comes in time, the mirror fetches it and the rest. If not, it fetches the whole files, and then the patch too, for the mirrors that it feeds. The excess is 35 to 42 MB, and this reading rests on those sums and on the code.
By tokens the patch is 0.2 MB, so the excess is gone. It should remain for `zstd -19`, at a third.
