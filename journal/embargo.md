# Keeping a stage from the public

An origin node gave any stored object to whoever knew its hash. A release's checksums are often known before it, so that would break an embargo.
It must also hold for uploads on their way, on followers, after a restart and after a recovery, and must never hide an object that a version shares.

| Option | Verdict |
|---|---|
| A second store for stages | Weighed. Replication, backups and takedowns would each exist twice, and a landing would copy every byte. |
| A durable list of hidden objects | Weighed. Objects arrive in seven ways, and each would have to sync the list first. A forgotten one, or a lost file, leaks. |
| The reference counts | Weighed. Sealed nodes that no version has count too, so a refused landing would make its files look public. |
| **A bit in the index: private until a public tree reaches it** | Chosen. Nothing that stores an object knows of stages, every loss of knowledge hides more, and older stores need no migration. |

As a side effect, refused publishes and the permanent record can no longer be read by hash.

## What it costs

Mirrors mark nothing. Each origin node walks what is new in each version, and after a start looks up each retained version's top node. That start was not timed.
`go test -bench Disclose ./internal/store` marks 500,000 files, on three cores of a busy Xeon:

| Change | By itself |
|---|---|
| The first walk | 1.70 s |
| One lookup in place of two, with every core | 1.18 s |
| Walks side by side, so that a fix doesn't wait for a large stage's | Not timed |
| Start at the commit; list folders first, and answer for a file as soon as it is marked | Not timed apart. A first copy of 5 GB on 32 cores had gone from 4.7 to 6.0 s, probably waiting for the whole walk. That run was not repeated. |

`experiments/stages/release.py PROGRAM 0`, alternately with and without the bit. Three nodes and three mirrors share those cores, so the three walks slow the mirrors:

| | Without | With |
|---|---|---|
| Importing 200,000 files | 5.42, 5.71, 5.46 s | 5.05, 5.71, 5.36 s |
| From that to the last mirror | 4.57, 5.06, 4.57 s | 5.22, 5.53, 6.05 s |
| The worst of 40 fixes | 12, 11, 19 ms | 8, 8, 8 ms |

## Wrong guesses

- *Marking from the top down is enough.* A crash would leave private objects beneath a public node, where no walk looks. So children go first.
- *A marked node stays marked.* An object that is lost and repaired comes back private. So sealing, which follows every such repair, makes its parents private again.
- *A restart recounts, and that discloses again.* Not if the index had been saved between a commit and its marking. The store's model found that in about one case in a hundred.

## Publishers who know the hashes

A publisher could ask whether the origin had a hash, and then [publish it within its own grant](bugs/staged-file-published-by-hash.md).

| Option | Verdict |
|---|---|
| Hide the objects of the stages' files that lie outside the grant | Weighed. Each publish would list every stage, and an upload on its way to a stage, or a dropped one, would still show. |
| Challenge the publisher for some bytes of each object | Weighed. It needs a new call, and saves only uploads of private bytes that two keys share. |
| **A key with prefixes may use only what is public, what it has sent, and what it may read in a stage** | Chosen. The proofs are in memory, and followers note the batches that pass them. Forgetting costs only an upload. |

## What still shows

A public request that waits for an object returns sooner if the node has it, though with nothing.
