# Listed caches

**The problem.** A quarter of Debian's mirrors hold only part of the tree, and Slipway had no place for them. A cache could serve from a small disk, but nobody was sent to it.
Sending it readers as if it were a mirror would help little: with a tenth of the tree and Zipf traffic of skew 1 it [sends 2.3 to 4.4 bytes](cache.md) for each that it fetches, and no eviction policy can reach 7.
The target was ten. A model designed, built and measured this. [The manual](../docs/cache.md#get-readers) has the result.

## The redirector chooses the traffic

Misses come from the long tail, and only the redirector can keep that away. So `redirector/parts` gives each cache a *part* of the files, and sends it readers of those alone. Three rules decide when a part takes a file on:

1. The file has been asked for four times.
2. The cache is behind its share of the bytes. A part that already brings it its share doesn't grow.
3. The cache has earned the fetch: a byte for each 16 that it has sent, and one for each 200 of its share.

These are bytes sent for each fetched, from empty, in the package's model (`BenchmarkModels`, one run each). Every cache has a tenth of the tree's size.

| Files, skew | Mirrors, caches | All three rules (kept) | Without 3 | Without 2 | Only 1 |
|---|---|---|---|---|---|
| 200,000, 1.0 | 2, 1 | 46 | 46 | 32 | 32 |
| 200,000, 0.8 | 2, 1 | 29 | 31 | 27 | 28 |
| 200,000, 1.0 | 1, 9 | 40 | 40 | 40 | 40 |
| 2 million, 1.0, changing | 599, 1 | 265 | 382 | 14 | 1.0 |
| The same, with three redirectors | 450, 150 | 129 | 165 | 16 | 6.8 |

With all three, the caches carry 98% or more of their share, except in the third row, where they carry 88% and the tail stays with the one mirror.

The first idea was only rule 1, with the popular files dealt out among the caches. It looks fine beside two mirrors, and fails in a real fleet: a cache with a 600th of the readers would see each of its files about once.
Rule 3 was expected to matter most, and on Zipf traffic it costs a little. It stays because it is the only bound that holds for any traffic. With even traffic a cache fetches 3.6% of its share without it, and under 2% with it.

A surprise: a cache in a large fleet needs only a few files to carry its share, so most of its disk stays empty. A planner that fills every disk would have done worse.

The counts are halved by the number of downloads, not by the clock, so a small site and a large one behave alike. Redirectors don't share their tables. Each keeps its own accounts, which add up, and they rank the caches for a file in the same way.

## The real programs

`slipway-lab cache --listed --skew 1` has 10,000 files in 1 GB, two mirrors and one cache, while 20 publishes replace 2% of the files. Every byte is checked. On three cores of a busy machine:

| | From empty | Last half | Share of all bytes |
|---|---|---|---|
| Three runs | 23.6, 22.1, 23.8 | 36.4, 30.6, 27.3 | 33%, 33%, 33% |
| 3,000 files in 300 MB, and less traffic | 16.7 | 19.8 | 30% |

With `--kills 10`, 16 clients that never retry install ten packages each, over and over, from servers held to 200 Mbit/s. Killing the cache broke 0 to 5 installs, 1.3 on average. Killing a mirror broke 0 to 13, 7.7 on average.
That flatters the cache: its share is capped, so queues form at the mirrors. Stock package managers were not run against a dying cache.

## Fetching ahead

A package's next version has another name, so `filename.Family` takes the version out. A cache fetches a new file if its family has had 16 reads since it last did so. The redirector applies the same rule, and passes the old file's place to the new one at once.
Having the redirector order each fetch would have been exact, but needs an authenticated call to a volunteer's server, or lets strangers spend its quota. What fetching ahead gains by itself was not measured.

## Never a mirror

| Where a cache could be mistaken for one | What prevents it |
|---|---|
| A leader on 0.7.0 ignores an unknown field in a check-in | Caches use another path, which it refuses |
| 0.7.0's clients read the mirror list | A second signed note, which only redirectors fetch |
| `recover` looks for every granted mirror | The first check-in marks the grant through the log, and the checkpoint gives its role as `cache` |

A role of its own in `grant` was the other way. But the admin seldom knows which kind a volunteer will run, and a change would mean mailing a new secret.

The cache list is not passed on by mirrors. It has the mirror list's date, so a redirector knows when to ask the origin, and keeps it on disk. One that can't get a current list stops using caches, which is the safe side of a revocation.

**A bug on the way.** A cache that checked in before it had a version passed its check with nothing compared, and then waited two minutes for the next: the rule that brings a check forward had been made to skip servers that want no readers.
