# The returning client's index

## The problem
Nine sessions in ten have an earlier copy of a 32 MB index that changed by a few lines. The
cache must be bounded, shared by processes that may be killed, and cheap for 2,000 chunks.

## Options
- **A file for each chunk:** 2,000 creations on first use, and a scan to enforce the bound.
- **The last copy of each file:** rewrites 32 MB in every session.
- **One sparse ring file with a hash table** (`internal/session/diskcache.go`). Chosen, and
  the only one built. The ring is its own bound. Every hit is checked against its hash, so it
  needs no sync, no recovery and no lock beyond moving the cursor. A hit that has grown old
  is written again, and one session may add only a third of the ring, so a large download
  can't push the index out.

## What was measured
Bytes sent by the server for a 32 MiB text index with three lines added:

| Client | Bytes |
|---|---|
| New | 12,591,766 |
| Chunks cached | 87,139 |
| Chunks and chunk-list nodes cached | 26,630 |
| The same, with nothing changed | 778 |

With only chunks cached, the list of chunks outweighed the changes. So the client remembers
which list nodes a path had, and names them in its lookup, for 32 bytes each and no extra
round trip. `cat` of the stand-in's index at 100 ms took 0.48 s after a small change: four
round trips and the hashing.

## What it costs
Up to 512 MiB of disk, and a second write of the first 170 MiB of large files in a session.
Files over 128 MiB bypass it.
