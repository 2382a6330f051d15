# The publish path

**The problem.** A publish is acknowledged when a majority holds all of it, and versions are made one at a time. Done in that order, one
large publish stops every other while its bytes are copied, and each millisecond before the announcement is in the fleet's lag.

All figures are from a 32-core VM with data in tmpfs, shared with other work (load average 20 to 160). Timings under half a second
moved by up to a factor of two between rounds, so only large gaps count.

## Getting the bytes to a majority

`experiments/publish-path/run.sh` gives three nodes and a publisher a namespace and a 1 Gbit/s uplink each. It times nine routine
publishes (10 MB and the 32 MB index), then one-file publishes back to back beside one of 300 MB. Each figure is one round.

| Design | Routine, median (s) | 300 MB (s) | Slowest one-file publish beside it (s) |
|---|---|---|---|
| **Serial**: followers fetch when the entry arrives | 0.48, 0.66 | 8.5, 8.8 | 5.31, 5.30 |
| **Ahead**: build the tree first, all followers fetch it from the leader, then take the turn | 0.34, 0.64, 0.41, 0.38 | 7.2, 7.9, 7.9, 7.8 | 0.23, 0.27, 0.25, 0.20 |
| **Forward**: ahead, and followers also fetch each megabyte as it is uploaded | 0.39, 0.48, 0.42 | 5.6, 5.7, 5.4 | 0.78, 1.01, 0.83 |
| **Chain** (kept): ahead, but each follower fetches from the one before | 0.36, 0.51, 0.30 | 5.4, 5.5, 5.5 | 0.28, 0.27, 0.25 |

- Serial fails the plain requirement: the log is in order, so an entry that takes five seconds to fetch holds up all behind it.
- We expected forwarding to win, as it overlaps upload and copy. But the leader's uplink carries two copies either way, and that takes
  twice as long as the upload. It also queues small publishes behind the large one's batches.
- The chain sends one copy, and reuses the cut-through fetch that relays have. Timed inside the leader, a routine publish reached a
  majority in 130 to 187 ms with ahead, and 103 to 123 ms with the chain.
- Its price is a dependence on the first follower. With that one's downlink cut to 10 Mbit/s, routine publishes took 0.32, 0.34 and
  0.66 s: the second follower's pool races the trickle and goes to the leader.

Forwarding along the chain might hide the upload as well. It was [built later](origin-intake.md).

**What building ahead costs.** Every changed manifest carries the version's stamp, so if the head moves, they are all made again at the
serial point. Content is not checked or sent again. For millions of changes that still holds other publishers for seconds.

## Checking files

The origin hashes each chunked file whole, since stock tools trust that hash as the `ETag`. For a few changed lines in the 32 MB index,
this is the slowest step of a small publish, though it runs beside everything else. With a goroutine for each chunk it took 100 to 120 ms,
and with one for each 512 KiB, 74 to 114 ms. We had blamed the hand-overs and expected about 25 ms, the time of the hash alone. Raising
`GOGC` to 400 made no clear difference either. What is left is decoding and verifying the unchanged chunks on busy cores.

In a first import of 2 million files, sealing the finished tree took 12 s of 59, on less than one core. Each node is now sealed as it is
made, while it is still in the cache and the rest are being built. The import then took 46 s, though on a quieter machine.

## Remembering requests

A retry must land once, and the record of requests must be bounded. A plain list of the last N ids fails silently: a forgotten id looks
new. Putting the publisher's time in the id would trust its clock. So the origin issues ids, each with the count of requests decided so
far; an unknown id from before the oldest record is refused. That costs one round trip, which also returns the head. Ids that users
choose can't carry a count, so forgotten ones go into a Bloom filter, whose only error is to refuse a new name.

## Finding the leader

The first client tried nodes in turn, so a frozen first node would have cost every command its two seconds of silence. It now asks all
at once. With the leader stopped by SIGSTOP, a publish took 1.8, 2.0 and 1.8 s, and the next ones 0.05 s. After `kill -9` it took
0.14 to 0.24 s. A leader at work sends `102 Processing`, because a timeout alone can't tell a long import from a dead node.

## Mistakes

- The mass-delete guard read the top folder's count from its entry, and it has none: any delete there was "over half".
- A node that slept through a version's whole life answered 409 for it, not 410.
- An upload that filled the disk kept its lease for the hour that abandoned uploads get, and shut out every smaller publish.
- `rotate` compares the head and swaps the key, which steady publishing can overtake every time. Reading the keys now holds the head.
- A mirror's root was looked at only after its grant, which an origin on an old disk may have lost too.
