# What a recovery does with a checkpoint that it doubts

A mirror may have a checkpoint that a complete log lacks, or whose key is retired. Either the disks went back in time or a thief signed it, and the two look alike.
0.6.0 passed over it in silence. Models that tested it got a leaked key and a deleted tag back, and lost every tag. A model weighed these options.

| Option | Why not, or why |
|---|---|
| Always obey its revocations and deletions | A thief could revoke 600 mirrors' keys, and free every tagged release, for good. |
| Prefer a name's other key to one that anybody calls revoked | Built first. A test showed that it then never asked, so a thief need only add a key of each name. |
| Always ask | Most such checkpoints change nothing that matters, and people learn to paste flags. |
| **Ask only if the finished plan lacks one of its revocations, tags or deletions** | The question lists them, so the admin can tell whether they are their own. |

**What is left:** `--stolen` answers the question too. The log's key is then only suspended, and the report names it.
