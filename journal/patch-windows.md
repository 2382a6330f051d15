# Ten indexes in one publish

## The problem
A fix rewrites a `Packages.gz` for each architecture. The origin patched one file after another, on at most eight cores, with steps in each that only one core could do.
A mirror at 100 Mbit/s served ten such files 3.0 s after the publish began, or 6.0 s on three cores. A gzip file over 64 MiB got no patch, since both files' tokens were held whole.

## What changed

| Change | What it gains by itself |
|---|---|
| The maker no longer applies each segment to try it | The apply's CPU: 0.4 to 0.5 s of 1.16 for one file, on a busy machine |
| A file is compared in windows of 3 MiB, each against the same stretch of the old file | No limit on size, and the windows of all files run side by side. It costs a margin that is parsed twice: with the row above, 0.76 s |
| Up to 16 workers at the origin and 8 at a mirror, from 8 and 4 | Not measured alone. Nothing on three cores |
| All of up to 16 candidates are sampled, and listed in the note | With nine or more indexes, a mirror left every other file until the patch had come. Not measured |

Ten lists of Debian 12, from the start of the publish until the mirror serves it. Old and new ran in turn on a quiet machine, three times each, with two timed publishes in a run:

| Cores, for the publisher, one node and the mirror | Before: the faster publish; the slower | After | Target |
|---|---|---|---|
| 16 | 2.8 to 3.0 s; 3.2 to 3.7 | 1.6 to 1.7; 1.7 to 1.8 | 1.8 |
| 3 | 6.0 to 6.7; 6.9 to 7.3 | 5.1 to 5.4; 5.5 to 5.6 | 5, missed |

On three cores the publish itself takes 2.1 s, and the rest is about 4.5 s of CPU to make the patch and 3 s to apply it. Most of that is Huffman decoding.

## Why trying a segment could go
It guarded against one thing: a match of 258 bytes spelled with the wrong symbol, which the tokens don't record. The decoder now refuses that, so all that parses is made again,
and `FuzzParse` holds it to this. Were that ever untrue, a mirror would see a wrong checksum and fetch whole objects.

## Where a window looks
With a fixed margin of 1 MiB the old file would be parsed 1.7 times. So a window first looks only at its own place, give or take the files' difference in size, and then 8 MiB further if it
lost something. Text that moved further than that, in the packed file, is now sent, where it used to be found within 64 MiB.

"Lost" first meant that a quarter of a segment's tokens were not found. That is true all through a `zstd -19` file, where nothing has moved, and making took 2.5 s. It now means 64 KiB in a row: 1.4 s.

## Not built
- **Offering each file's patch alone.** It would hide the shorter of making and applying: about 0.4 s with 16 cores, up to 2 s behind a node with three. It gains nothing where both share cores.
  It needs a signed note and a tree for each part, each of which a takedown must find, and the whole note as well for 0.7.0.
- **Beginning during the upload.** The origin learns a file's path only with the change. It would hide all of the making behind a slow upload, and needs no change to mirrors, so it should come first.
- **Sharing the work among nodes.** It would divide the making by three, and make each node's patch depend on the others.

The origin and the mirror alone take 10.5 s of CPU for those lists, and there they share three cores with the publisher. So overlapping the steps could gain only the idle time, and sharing among nodes nothing.

## The second round
Each list was decoded five times: inflated by the publisher's search for keys and by the origin's check, and turned into tokens twice at the origin and once at the mirror. The last three took 31% of the servers' CPU.

| Change | What it gains by itself, on three busy cores |
|---|---|
| The token decoder takes steps that are all alike, by tables that say which comes next, with no branch between literals and matches | One list in 117 to 139 ms, from 198 to 277. Ten are served after 8.4 to 9.0 s, from 10.3 to 10.9 |
| The maker takes every core | 7.7 to 8.1 s. Another publish meanwhile takes about 0.10 s, where it took 0.05. On two cores one worker had been slower than the link, so mirrors took whole files |

By `slipway-lab indexes` at 100 Mbit/s on a quiet machine, with six publishes of each build, in turn:

| Cores | gzip: 0.7.0; now | zstd: 0.7.0; now | Target |
|---|---|---|---|
| 16 | 2.7 to 2.8 s; 1.4 to 1.6 | 4.7 to 7.2 s; 1.3 to 1.5 | 1.8 |
| 3 | 5.4 to 5.7 s; 3.9 to 4.5 | 5.2 to 7.8 s; 3.4 to 3.8 | 5 |

Timing those other publishes found a fault. Twice in six runs the mirror fetched all 115 MB. The board remembered only the newest version whose patch was undecided, so a small publish that followed at once ended the wait for the large one's note.
It now remembers each. That made a landing's slow plan hold the mirror up for longer, 4.8 s in one run, so the two seconds now count from the commit and not from each request.

What is left is spread evenly. Of 18 s of CPU on busy cores, the two inflations take 5.3, tokens 2.9, counting symbols for zlib's codes 1.5, hashing 1.4 and writing tokens 1.1. An inflater built on our tokens might save a third of the first. Not built.
