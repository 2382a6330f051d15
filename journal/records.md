# What a record is of

0.4.0 guessed where a working copy's record was unclear: whose it was, under which prefix, and what a missing one meant. Each guess was right for
one way of working and lost data in another. Now a record describes one directory under one prefix, and where two readings differ the command refuses.

## A repointed link
| Option | Why not |
|---|---|
| Move the record in every command | Slots that take turns under `checkout` get each other's records |
| Never move it | The next snapshot behind `current` has none, and deletes nothing |
| File it under the name | One directory gets two records that drift apart |
| **Move it in a publish, for that prefix, to a directory that has none** | Chosen |

A directory with a newer record of its own keeps it. One with an older record may be a stale slot or a rollback, so the publish refuses.
A checkout can't tell that one's edits from a refill, and names them all.

The name's note in `links/` lists where it led under each prefix. A note from 0.4.0 has one target, and that directory's labels then give the prefixes.
The name is resolved under its own lock, or a run that had waited could carry the record back to an earlier snapshot.

## A refilled directory
This was 0.5.0's answer. [A token](copy-tokens.md) has replaced it.

A directory that is filled from another keeps its own record, so the other's published changes look like edits. The disk is the same as if they had been made by hand.

| Option | Why not |
|---|---|
| Name every edit once another copy has been used | Refuses plain work in two copies. Kept for a link that has been repointed, where an idle slot has no edits of its own |
| Name every edit that a later record has too | Refuses the deletion of any file that the other has yet to fetch |
| Note the directory's inode and birth time | Misses rsync, and refuses edits in a copy that was restored from a cache |
| Refuse an edit that repeats a change in the repository's history | Needs no other record, but every checkout would read every version since its last, and those expire |
| **Name the edits that a later record has too, once one of them repeats a change that it has taken** | Chosen |

"Later" is the time of the record's last update. Finishing an interrupted command dates that back to the command, so a refill in between isn't hidden.

## Ignored paths in a checkout
Leaving them alone in both directions is simplest, but a copy that ignores `*.asc` would then keep an old signature beside a new index. So a checkout
fetches them and never removes them. Changing ignore files last would narrow the window for an interrupted `--discard` without closing it, so the
spared paths are saved until a checkout ends.

## Retries
Two equal commands with no id can't be told apart. 0.4.0 answered the second with the first one's version, and let a third land. A script that ignores
warnings then either misses a change or applies it twice. A base from before the first one's version shows a true retry. Otherwise the head
decides, and the receipt stays until an id ends the doubt.

## Expecting a whole prefix
`--sync` compares a whole prefix, but must name and hash every file. `expect` names the prefix's node instead, and the origin compares that with the head's.
The leader decides it before proposing, so the log is as it was. It has a call of its own, so that 0.4.0 refuses it and can't drop it unseen.
