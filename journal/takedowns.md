# Takedowns and the permanent record

**The problem.** A bad file stayed downloadable until every version that had it expired: 48 to 96 hours. Versions are signed hash trees, so it can't be cut out
of them, and every part of the system took "a version is whole" to mean that all of its objects are there. Nothing said who had published it once those versions were gone.

## How to erase without breaking wholeness

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| The order lists the chunks to erase, and stores keep tombstones | The first guess. It fails on the commonest next step: the mended package shares most of those chunks, so the list must shrink as a publish commits, and followers must hold the chunks before it does. The note also grows with the file. |
| Hide the entry, and count the whole store again | Exact, but it reads every node on 600 volunteers' disks with writers blocked. Kept only for a server that first hears of an order after its lift. |
| **An entry that is taken down refers to nothing** | Chosen. |

The order names the file's top object and a stamp. Entries up to that stamp no longer count the object, so its count is set to zero and the ordinary cascade frees what no other file
needs. Sealing, transfers, `--seed`, repair and `verify` all ask one question, `Store.Withdrawn`. A server's work follows the file and the packs that it lay in, not the tree.
A mended file is an ordinary publish. After a lift, new entries have later stamps and count as usual, so a lift changes no count.

Setting a count to zero is wrong if something else points to that very object, as when a small file is also a chunk of a large one. So the leader reads every node of the retained
versions once, and then the order erases nothing. That search is the only cost that follows the tree. Publishes wait only for the part that covers versions made meanwhile.

**Measured** on one machine, on loopback and tmpfs: three origin nodes, five mirrors, 200,000 small files and a bad one of 100 MB, under four readers and back-to-back publishes.
A mirror gave 451 0.8 s after the command began. None of 102,816 reads of other files failed, and the slowest of 241 publishes took 213 ms (median 108). With three mirrors and a tree of four files, all six servers had erased it within 0.8 s. It was not measured on 2M files or on spinning disks.

What went wrong on the way:

- Shredding during recovery, before the trees were counted again, took shared chunks for unshared. The test that loses the index found it. Nothing is shredded while any held tree is uncounted.
- A follower that is behind meets the entry that adds the file before the one that takes it down, and no peer has the bytes. It asks its peers for their orders when a fetch is refused.
- The check of an apt index's date read the old file, so an index that was taken down could never be replaced. Only a real run showed it.
- The other way round, a follower could seal a file published after a lift, and then apply the order and erase it. So it gets the orders that a tree was judged under before the tree.

A client with the file in its disk cache never asks for the bytes, and `--version N` never asks for `/head`. So every reply carries the orders' serial, in a header that is absent until the first order.

## The record

| Option | Why not |
|---|---|
| In the replicated state | Snapshots, memory and restarts would grow for ever. |
| A file on each node | A node with an empty disk needs a second way to catch up, and to be repaired. |
| Paths in each publish's log entry | One import has two million. |
| **A tree in the store, named by the state** | Chosen: copying, proof, repair and recovery are those of a version. |

The state holds the latest acts. Before a tick, once 64 are pending or a version that one needs is about to expire, the leader works out their paths and commits a tree with one more
segment. Publishing does nothing extra. A search reads every segment: there is no index.

0.3.0 ignores fields that it doesn't know, so it would have applied a takedown as nothing. New commands have format 2, at which it stops, and the leader uses none while a member
answers as 0.3.0. The price is that a node can't go back to 0.3.0 once all have been upgraded.
