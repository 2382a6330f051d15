# Where objects lie on the disk

## The problem
On a modelled spinning disk a cold 2 MB package took 133 ms and 14.6 seeks, against 33 ms and 2.1 from a plain tree. Chunks went to whichever of eight
packs was free. Nodes lay among them, so a takedown, which read every node in the order of the hashes, took a seek for each.

## Keeping a file together
Chunks come from many peers in any order, and must be readable at once, since relays pass them on.

| Option | |
|---|---|
| Reserve a file's place before its chunks come | Their stored sizes are unknown. Holes would end "a pack is only appended to", on which replay, the scrub and the search of dead space rest. |
| Hold chunks in memory until the file is whole | The window is 32 MB or more, of 200. Readers, seals and takedowns would each need a second place to look. |
| **A pack for each stream** | No memory and no delay. It helps only as far as a stream has whole files. |
| **Copy scattered files afterwards** | A second write. Old stores need it anyway. |

The last two were built. The first two were rejected on paper.

My first design for the copying marked a pack when a scattered chunk list was sealed. I dropped it before writing it: it would also have moved the chunks of
patches and abandoned uploads. Those may hold a withdrawn file's bytes under other IDs, and the dead copies would have escaped a takedown. So the work starts
from a diff of versions. Its only state is one number, and the newest version gets the chunks that versions share.

A small change still goes to one pack, nodes and all. A second pack would add a sync to every hop of every publish.

| A cold package | ms | Seeks | Over a plain tree |
|---|---|---|---|
| Before | 133 | 14.6 | 4.1 |
| After, three runs | 42.8, 44.7, 45.4 | 3.5, 3.2, 3.5 | 1.32, 1.27, 1.44 |

    sudo slipway-lab bench slow-read --seed 7

What is left is a seek or so for the folder's node and the chunk list, where ext4 has an inode. That tree has 250 packages, so its index is soon cached.
With none of the index cached a package costs two or three seeks more.

By itself, the cursor that looks for each chunk after the last left a store of 0.5.0 at 18.6 reads a package, against 19.7. Two minutes later the copying had brought
that to 11.3. Stores of 0.3.0 and 0.4.0 went from 15.1 and 15.5 to 9.8 and 7.9. Those are requests to a loop device, several of which follow each other with no seek.

The streams' packs gain little so far. A first copy of 500 MB of packages wrote 970 MB in all, so nine files in ten were copied again. The transfer gives the
store one stream for each step of its walk, and fetches a step by several requests at once. A stream for each response, cut between files, [was added later](first-copy.md#writing-a-package-once).

## Takedowns
Packs of nodes are read whole, and a node is looked up only if it names the file. Other nodes are sorted by place. With a million files, from the order until
the pack was gone: 73 s and 9,836 seeks before, 3.9 and 5.3 s and about 110 seeks after. The 125 MB that it reads are 0.8 s.

## Keeping the index cached
A page of the index saves a seek, as does a megabyte of a pack, but Linux keeps what was used last.

- Dropping packs behind readers would also drop popular files, and pages that a socket holds can't be dropped.
- `mlock` needs a privilege, and counts as resident memory.
- So the store sends the index to `/dev/null` after each 64 MiB of pack traffic, resting 100 times as long as that takes.

`experiments/disk-layout/page-cache.patch` serves 1.2 GB unevenly, in a virtual machine with 512 MB and Linux 6.1. One run each:

| MB of the 86 MB index still cached, after serving | 0.5 GB | 1 GB | 1.5 GB | 2 GB |
|---|---|---|---|---|
| Without | 84 | 48 | 0 | 0 |
| With | 84 | 84 | 84 | 84 |

The second run was cut off there by its time limit. The emulated processor served only 35 MB/s. A kernel with the multi-generational LRU was not tried.
