# Renaming and copying directories

Content is shared by hash, so a renamed directory sends none. But each entry's stamp must be that of the version which put it at its path, so all its
manifest nodes are new. A mirror fetched 40 to 80 bytes for each file, and the publisher read every file again and sent 150 to 180.

## Options

| Option | What goes wrong |
|---|---|
| Keep the old stamps, so that one node changes | The new path may have held newer files before. apt then gets 304 for a stale index. Only a permanent list of deleted paths could tell, and no existing repository has one |
| One stamp on the directory, inherited by all beneath | It is a new format, and 0.3.0's mirrors and clients would give the old times |
| Patch each node against its old self | The stamps and the hashes of child nodes still differ in every node, so the cost still grows |
| **Have each end work out what the other would have sent** | Chosen. Trees, stamps and signatures are exactly what they were. It saves bytes, not work |

## Mirrors
Restamping is a pure function of a subtree and a stamp. Before a sync, a mirror or follower goes down the changed nodes that cover 1,000 entries or more. For a
directory that is new, it looks in its newest version for one with about as many entries, compares the first leaf, takes the stamp from there, and builds the
nodes. No message announces a rename, and nothing is trusted: a wrong guess makes nodes that no tree names. A copy with edits fetches just the nodes that differ.
An announcement leaves out the nodes of a version that has such a directory; otherwise a copy of under 25,000 files would still arrive that way.

Matching on size and count alone would have been simpler. It misses the usual case, a copy with its `Release` signed again, and the directory's own stamp is the
wrong one for a mirror that skipped to a later edit.

## Publishers
A scan that meets a new directory counts it, and if it is large looks for the original in the record. Renaming a directory leaves its files' fingerprints alone,
so those aren't read. A copy is read, but its objects aren't offered, which was 32 bytes a file.

The request then [folds](../docs/reference/control-api.md#folding) the changes. A true "copy this subtree" operation was the first idea, but the head's subtree may hold
someone else's changes, and the publisher can't know without fetching it. So the origin expands the fold from its head and compares a digest. If that differs,
the publisher sends everything, and conflicts arise as they always did. The rules for permissions, dates and deletions see no difference.

Looking for the original in the head, as a mirror does, would cost a publisher thousands of round trips for a new directory that is no copy at all.

## Results
Bytes are counted on a loopback interface of their own, headers included, for one origin node and `mirror --once`. Files have 200 bytes, and the nested tree has
ten in a folder. The copy has one file added.

| kB | Publisher, 0.3.0 | Now | Mirror, 0.3.0 | Now |
|---|---|---|---|---|
| One file edited, for scale | 9 | 9 | 3 | 3 |
| 20,000 files in a folder, renamed | 3,037 | 8 | 836 | 7 |
| 200,000, renamed | 30,522 | 8 | 8,184 | 8 |
| 200,000, copied | 18,522 | 9 | 8,177 | 13 |
| 200,000 nested, renamed | 35,924 | 8 | 10,496 | 9 |
| 200,000 nested, copied | 21,223 | 10 | 10,494 | 8 |

## What it costs
On loopback it is slower, since counting, folding and restamping each run on one core before the rest begins. Renaming 200,000 files took the publisher 3.8 and 4.1 s
against 2.9 and 2.7, and a mirror 2.2 and 2.2 s against 2.2 and 1.8 (two alternating runs, on four cores of a busy machine). The publisher's 1.2 s saves 30 MB, so it
pays on links up to about 200 Mbit/s. Compressing the rebuilt nodes was tried first and dropped, since they are mostly hashes.

The publisher still sends a change for each file with `--paths-from`, `--base`, `--keep-times` or a tar; for a copy that lacks some of the original's files; and for a copy
made inside another new directory. Disks still take the new nodes, and the leader still sends its followers the first 1,024 of them.
