# Refs, clean-up beside damage, and what "complied" means

A model made these changes for 0.6.0. [The store's format](../docs/reference/formats/store.md#refs) has the result.

## One list

**The problem.** A store kept four kinds of tree. Versions had their own list, and the rest were pins, told apart by their names: `name == tree.String()` for a log entry or the record, and a prefix for a patch.
`verify` had a loop for each list, and a takedown's search and a starting node's repair saw only versions. Stages and tags would each have had to be added in all of those places.

| Option | Verdict |
|---|---|
| A new catalog key for every ref, with its lifetime and priority stored | Not built. It needs a migration, on disks that may be full, and nothing varies within a kind. |
| An interface that each kind's owner implements | Not built. `verify` and `recover` open a store with no owners. |
| A kind in the existing key, and a table of kinds | Chosen. No stored byte changes, and an unknown kind is kept. |

`refs.List` owns the catalog's keys and the holds. Owners still decide when a ref ends.

## Clean-up beside a damaged ref

**The problem.** A tree that has lost an object can't be sealed, so it needs objects that nothing counts. The collector therefore freed nothing until the tree was whole or had expired. The head, the record and a tag never expire.

| Option | Frees | Verdict |
|---|---|---|
| Spare what the unsealed nodes name | All else | Not enough: it frees what lies beneath a lost node. Both model tests find that within two seconds. |
| Also quarantine every pack when a node is lost | Only what comes later | Safe, but versions that were there at the time free nothing. Kept for when the counts are lost too. |
| Give every object one more count instead | The same | Not built. A takedown could then erase nothing. |
| Take each readable node's counts away; what is left over is the lost nodes' children | All else | Chosen, wherever the counts can be trusted. |

With 200,000 files of 100 bytes and one lost pack of one object, on three cores of a busy machine, in three runs:

| Lost | Opening, with its recount or rebuild | An idle collection | IDs spared |
|---|---|---|---|
| A file | 1.06 to 1.16 s | under 0.4 ms | 93 |
| A node | 1.91 to 2.16 s | under 0.3 ms | 97 |
| A node and the index | 0.91 to 0.92 s | under 0.3 ms | 66, and the quarantine |

So finding the children about doubles a recount, and only one that meets a lost node.

**A true limit.** Suppose that a node, its counts and a file beneath it are all lost, and another tree then brings that file back and ends. The file is freed, since any new object could be such a file.
The model's first check forbade that too, and now excuses just the objects that a fault destroyed. A takedown may also still erase a shared chunk beneath a lost node. A repair fetches either again.

**What the models found.**

- Dropping a patch freed a taken-down file without marking its pack.
- A repaired object carried the quarantine into the open pack, and so to new objects.
- A file whose order was lifted just before its erasure was never freed. The code for that was as in 0.5.0.

## "Complied"

**The problem.** A server reported compliance when its erasure ended, though an [overtaken publish](bugs/062-taken-down-bytes-by-hash.md) or an [unfinished upload](bugs/new-broken-off-patch-survives-takedown.md) could still hold pieces.

| Option | Verdict |
|---|---|
| Erase every upload at each order | Built earlier, and taken out: it restarts every import. |
| Rewrite every pack, at the scrub's pace | Not built. The bytes would stay for a day. |
| Let no entry count a file while its order is in force | Not built. After a lift, a tree that was sealed without the file could be committed. |
| Compare uploads with the file's bytes | Not built. It needs fingerprints of what must be erased. |
| Erase as before, and stay `pending` while anything can't be accounted for | Chosen. An abandoned upload of any file held the report back for up to an hour, until [idle ones were ended](bugs/065-taken-down-bytes-stay-on-disk.md) after 30 s. |

**Wrong guesses.**

- *Any unreferenced object is suspect.* A publish that is worked out twice leaves three manifest nodes, and an older lease kept them. Of 14 takedowns beside publishes, each after the first few then waited its full minute. With manifest nodes left out, all 14 take 40 s.
- *The command can wait for `pending` as before.* In the fault runs, where publishers are killed, it waited out their leases, for 10 to 34 s. It now waits 2 s for uploads, and names them.
- *Mirrors have no such objects.* A patch can rebuild chunks before their list arrives.
