# A fresh reading of the reader, the store and the wire

These packages had just been changed a lot for speed. Figures are from a shared 32-core VM at a load of 30 to 110, with the data in
tmpfs, and are single runs unless said.

## Memory at the limit on connections

A mirror on two cores held 150,000 files, and had its cache warmed. Then a sync of 150,000 more began at the same moment as
[`experiments/crowd`](experiments/crowd), whose slow clients take 20 kB/s of a 200 MiB file. Peak RSS, in MiB, of the 200 allowed:

| Beside the sync | Before | After |
|---|---|---|
| 1,020 slow downloads and 1,020 busy connections | **234** | 177, 178; 180 on four cores |
| 2,040 clients of files of 48 to 64 KiB, under `--upload-limit 400Mbit` | **281** | 184 |
| 2,040 slow listings, under `--upload-limit 200Mbit` | not run | 189 |
| The first row, with 30 kB in every request's head | **247** with all but its own fix | 197 |

I took the cache for the cause. It had shrunk to its least already: what was live, and 30 to 39 MiB of stacks, passed the collector's limit.

| Held | By | Now |
|---|---|---|
| 46 MB | Buffers of 512 KiB: one for every request that the sync had open, and for read-ahead | A record that has arrived whole is parsed where it lies. With over 512 responses under way, none reads ahead or keeps a chunk. |
| 32 MB | A 32 KiB buffer for each download | 16 KiB beyond the first 64 responses |
| 10 MB | Express requests that had taken a scratchpad and were queueing for the store | They take it afterwards. |
| No limit | Files of up to 64 KiB, held until the client had taken them | Those over 16 KiB share 8 MiB, and past that are sent as large files are. |
| No limit | Request heads | Beyond 4 KiB they count as bodies do. |

The scratchpads and small files alone left the first row at 220, and all but the end of read-ahead left it at 198.
A crowd also arrives faster than collections do, so the cache gives way at every 128th new connection. It counts only those since the last
collection. Counting all would leave a server with 1,000 steady connections almost no cache.

**The price.** A download in a crowd hashes each chunk once for every 16 KiB, twice as often as before. Otherwise nothing showed. A copy of 300,000 files took
7.4 s of CPU before and 7.5 s after (means of four, in turn). With both builds on the same two cores at once, a small file took 20.3 µs before and 21.2 after;
with their places swapped, 19.2 and 19.1. The lab's wall times varied more than that: `http` gave 103 and 142 thousand a second before, and 117 and 69 after.

**Not bounded by any budget:** heads that are still being read, which is up to 32 KiB on each connection for 20 s. Thousands of slow readers of `POST /objects` were not tried.
Not built: waiting for the socket to have room before taking a buffer. It would hold nothing for a slow client, but `net/http` has no write that can't block.

## The burst past a download limit

The limit paces reads, and the kernel fills each connection's window however slowly it is read. [Opening every window to 1 MiB](link-rates.md) therefore let
a first copy's nine or ten connections burst. This is the most by which the bytes reaching a mirror's sockets (`ss -ti`, five times a second, on loopback) ran ahead
of the limit in its first 15 s, in MB:

| Limit, Mbit/s | Windows of 1 MiB | Left to the kernel | 20 ms of the limit (kept) |
|---|---|---|---|
| 1 | 8.3, which is 66 s of the limit | 0.7 | 0.7 |
| 10 | 7.8 | 0.8 | 1.3 |
| 100 | 8.1 | 2.3 | 3.2 |

So it mattered. From about 420 Mbit/s, and with no limit, nothing changes. The kernel still tunes a window upwards, so a far source isn't capped. What is
left at 1 Mbit/s is its default window; setting a smaller one would turn that tuning off.

## A wrong answer

A search that met a node of the wrong height returned its entry beside the error. The reader dropped the error, remembered that entry as the way to the
folder, and served `d/f` for `d/absent/f`. It took a malformed tree under a good signature, which no origin builds.

## Suspected, and sound

| Suspicion | Why not |
|---|---|
| Write-behind swallows an error that the next sync should report | `sync_file_range` collects errors only when asked to wait, and a pack keeps one descriptor from its creation. This is reasoning, not a test on a failing disk. |
| Eight packs at once lose a commit | No test had reached the second lane. One now runs eight writers with shared objects beside expiry and compaction, fails every 41st write or sync, and cuts the power after each commit. It passed 730 runs. |
| The index's recent lookups go stale in a rebuild | Saves keep their numbers across one, so every new run outranks them. |
| An expired tree is freed under a lease that needs it | What the lease has asked for is stamped, and `Seal` decides under the collector's lock. At worst something is fetched twice. |
| The off-heap cache is read after it is reused | Every value is copied or searched under its shard's lock, and none can be as large as a segment. |
