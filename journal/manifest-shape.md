# A tree for each directory, or one keyed by path

## The problem
A manifest must make a small change cheap among 2 million files, answer a lookup in a few small reads, and cope with a
directory of 500,000 entries. One node for each directory, as in Git and OSTree, fails the last: every change rewrites the
whole listing. Two shapes pass:

- **Per directory** (built). Each directory is its own search tree of nodes, cut by the hash of the names.
- **By path.** One search tree over whole paths, cut by the same rule.

The choice was made on paper, before any code, and measured afterwards.

## The experiment
`experiments/manifest-shape` builds both over the stand-in's 2 million paths. The first is the product's own `Apply`. The second
shares each key's prefix with the key before, and has no entries for directories, so it is a little smaller than a real one could be.
Chunk lists are left out of both. Bytes are as stored, after zstd. A small change is the mean of five.

| | Per directory | By path |
|---|---|---|
| Nodes | 300,880 | 66,485 |
| Bytes | 107 MB (117 plain) | 86 MB (109 plain) |
| Rewritten by a small change | 25.0 nodes, 26.5 kB | 25.2 nodes, 38.7 kB |
| Lookup of a package's file | 6.5 nodes, 5.7 kB | 5 nodes, 7.9 kB |
| Lookup of `index` | 1 node, 0.3 kB | 5 nodes, 7.8 kB |
| Rewritten by renaming `packages`, stamps kept | 1 node | 63,274 nodes, 82 MB |

## Why per directory stays
Neither wins on size by enough to matter: the manifest is half a percent of the tree. Per directory moves a third less for each
change, and the index, which every session reads, is one node from the root.

The real reason is that a directory has an identity. A delete can name what the directory held by one hash, which is how a conflict
with a new file beneath it is found without a walk. A working copy of a prefix diffs one subtree. A listing reads the
directory's own entries and nothing beneath them, an empty directory is an ordinary entry, and totals sit in the entry. By path, each of
those is a range whose ends fall inside nodes.

## What it costs
- 4.5 times the nodes, most of them a few hundred bytes and too small to compress. They are 13% of the objects in a copy.
- Depth follows the paths, so a deep tree costs a level for each component. `POST /lookup` and the transfer's scout exist to keep
  that from being a round trip each.
- **The cheap rename is not realised.** The last row was the expected prize, but an entry's stamp must be that of the version which put it at its
  path, or `wget -N` and rsync would keep a newer file that the rename replaced. So a publish restamps all that it moves. Renaming a folder of
  500,000 files sends no content, but rewrites all of its manifest. Each end now [works that out for itself](renames.md).
