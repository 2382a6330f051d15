# A cache

**The problem.** A site with less disk than the tree could only use nginx's cache, which asks the mirror about every request, can't answer without it, and is bypassed by Slipway's
own client. [The manual](../docs/cache.md) has the result. A model designed, built and measured this.

## Where it joins the code

| Option | |
|---|---|
| A mirror that skips content | A seal would no longer mean "all here", and scrub, recount and `recover` would all need exceptions. Not built. |
| A handler of its own over `session.File` | Ranges, conditions, gzip, listings, the batch protocol and fair shares would be written twice. Not built. |
| A `serve.Store` whose reads block on the network | Eight misses would hold all of the server's slots for disk reads, and hits would wait behind a frozen source. Not built. |
| **Reads that fail at once, and a fetch outside the slots (kept)** | `serve/ondemand.go`, and a few calls to it. |

Objects are one file each, never synced, and hashed at each read. That needs no index, log or compaction, and a kill has nothing to recover. It costs up to a block for each object:
about a quarter of the room when files average 10 kB. Packing the small ones would win that back.

## What to drop

`experiments/cache-policy` plays Zipf traffic on whole files, with a tenth of the tree's size. These are bytes sent for each fetched, over the last half of one run.

| Files, skew | LRU | S3-FIFO (kept) | Decayed counts in a heap |
|---|---|---|---|
| 10,000, 0.8 | 1.66 | 1.96 | 2.01 |
| 10,000, 1.0 | 2.63 | 3.18 | 3.29 |
| 200,000, 0.8 | 1.84 | 2.18 | 2.25 |
| 200,000, 1.0 | 3.58 | 4.35 | 4.50 |
| 200,000, 1.2 | 11.0 | 13.2 | 13.3 |
| 200,000, 1.0, with 50 times the turnover | 3.51 | 3.91 | 3.86 |

The heap gains 3% on steady traffic and loses when the files change, so three queues were enough. The target of four depends more on the traffic than on the policy: at a skew of 0.8 no policy can reach it.
[The page of earlier figures](earlier-figures.md#a-cache) has the real program's figures.

## What went wrong on the way

- Probation grows while its oldest object waits for a download to reach it. At first every unread object counted, and a small file that the server answers from memory is never read. Now only read-ahead does.
  The two were not compared on one tree, so what this gained is not known.
- After a takedown, new objects went only to memory until the old ones were deleted, and decoded nodes stayed in memory with no file. A restart with the sources down then found nothing.
  A test failed once in eight runs. The old folder is now renamed, and a node that is used is put back on disk.
- The HTTP reader read a file's first chunk before it looked at the orders, so a cache fetched a part of what had just been taken down.

## Takedowns

An order names a file and its chunk list, and the sources erase that list. A cache that was asked by hash doesn't know whose chunks it has. Tagging each object with its file would spare only those fetched by path,
so each order empties the cache, as it does a client's. The chunks could then come back from a mirror that lacks the order, so a reply with an older serial is refused.

An order does name the one object of a small file. [Forgetting only that](experiments/cache-small-takedowns.patch) was written and dropped: it helps only files of up to 64 KiB, and needs a second way to erase,
with races of its own. Its test was never seen to pass; the fixture's orders list no objects.
