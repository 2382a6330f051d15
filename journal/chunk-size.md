# Chunk size

## The problem
Two kinds of large file pull opposite ways. The index is edited in a few places by every publish and fetched by every client, so
each edit should touch few bytes. Archives hold most of the bytes and are replaced whole, so cutting them finely only adds objects.

## The experiment
`experiments/chunk-size` runs the product's cutter and codec at four sizes, on the stand-in of 200,000 files. Bytes are as sent: after zstd,
with 73 for each object's header and its link in a chunk list. A change edits four lines of the 32 MB index. Debian's `Packages` file
(50 MB) is there as real text.

| Normal size | 8 KiB | 16 KiB | 64 KiB | 128 KiB |
|---|---|---|---|---|
| Index: one change (mean of 40) | 20 kB | **34 kB** | 123 kB | 283 kB |
| Index: a client 40 changes behind | 0.46 MB | **0.82 MB** | 2.7 MB | 4.9 MB |
| Index: all of it | 14.5 MB | **13.8 MB** | 13.0 MB | 12.9 MB |
| Index: objects | 3,363 | **1,683** | 424 | 202 |
| `Packages`: sent over plain | 0.306 | **0.276** | 0.248 | 0.241 |
| Archives, 1.8 GB: objects | 187,612 | 100,082 | 34,619 | **23,052** |
| Archives: sent over plain | 1.0075 | 1.0040 | 1.0014 | **1.0009** |

## The choice
No one size is near the best for both, so a file's first 64 KiB decide: with no NUL it is text and cut at 16 KiB, and otherwise at 128 KiB.

- **Text.** Nine clients in ten return. If they are 40 changes behind, the mean session moves 1.9 MB of index at 8 KiB, 2.1 at 16, 3.7 at 64
  and 5.7 at 128. So 8 KiB is a tenth better on this index, but it doubles the objects that each publish and each session handle, and real
  text compresses 11% worse. Between the two it is a draw.
- **Archives.** Bytes hardly move, so the object count decides. 400 GB at 16 KiB would be 22 million objects, against 5 million. Larger
  chunks were not tried: 13,000 of those 23,000 are the one that each archive needs anyway, and a range request must read and hash a whole chunk.

## What it costs
- Chunks are compressed alone. Real text is 15% larger at 16 KiB than at 128 KiB, which every new client pays.
- A binary file that is edited in place, such as an SQLite index, moves about 70 kB or more for each edit where text moves 8. A compressed
  index changes throughout and gains nothing at any size: publish it uncompressed, and the wire compresses it.
