# What a recovery missed: one start, and nobody lets go early

**The problem.** 0.8.0 promised that whatever a recovery misses comes back as a stage. Models that tested it broke that in eleven ways, each of which lost acknowledged changes that a disk still held. They have three causes.

| Guess | The fact that replaces it |
|---|---|
| A version is missed if its key's range excludes it. Ranges also cover a log's uncommitted end, half-spread versions and keys that a rotation had closed. | The checkpoint names the roots that led to the head. Each recovery's record now also gives the first number that it lacks, and whether it left files out. `missed.History` answers for origin, mirror and old node alike. |
| A return starts from the server's newest version that the origin has. The server may have skipped or expired the ones that matter. | It starts from what the origin has been given: the kept tree, with the changes of earlier returns. |
| "The fetch gave no error" means "taken", and "taken" means "safe". | The origin answers from its state, for that very root. A mirror lets go once the stage has ended, and it holds the version of that moment. |

## Where the earlier returns' changes come from

A mirror that skipped from 1 to 3 can't give version 2's tree, though 2 has returned from another. None of the rejected options was built.

| Option | Verdict |
|---|---|
| Keep each returned tree under a ref | Pins a whole old tree for good, and it can't be whole after a takedown or damage. |
| Keep each return's changes in the state | A day's loss is megabytes, in every snapshot. |
| Keep them in a tree of their own | Exact for ever, but a new kind of ref for replication, backups and `recover`. |
| A later return replaces the earlier stage | Does nothing once that has landed. |
| **Read them from the open stage, or from the version that landed it** | Chosen: it stores one number. If the stage was dropped, landed in parts or over 48 h ago, and the server lacks that version, the return says that it is inexact. A mirror then writes its tar. |

## Who says that a mirror may let go

The first plan was a section of the checkpoint. The check-in's reply does as well, since only a mirror with a key can be fetched from. It needs no new signed format, and nothing for `recover` to merge.
One hole was left: the origin's only disk could die just after the landing. So the mirror waits until it holds the version that the origin had when it answered.

## Old nodes

The origin's call fences them, so it stays, and backups now have their addresses. A node that isn't called for 30 s writes a tar. Having it call the origin would give a stage instead,
but its credential is void, and it would have to name an address for the origin to dial.

## What the check found

`TestTheHeadEndsAsTheNewestVersionThatAnyMirrorHad` runs a real origin and three mirrors on a simulated clock. It draws changes, deletions and reverts, which versions each mirror skips, the order in which they return, and landings, backups and further recoveries between.
Two of its first 16 seeds failed on the first build. That took landings from `Stages.Landed`, which a recovery forgets. The return now has the number itself, and 60 seeds pass.

The lab's drills `missed-mirror`, `missed-twice` and `missed-nodes` do the same on real programs, under load. The first found [one more loss](bugs/up-to-advice-loses-a-missed-mirrors-versions.md) at once: a dead origin's kernel still
sent the news of its last version when the cut was healed. The second at first needed `--overwrite`, since the versions that a recovery takes from mirrors have no record. Such a gap no longer refuses a landing.

**Cost.** Up to 8 bytes of checkpoint for each recovery. A mirror keeps its missed versions for as long as the admin leaves the stage open, and a mirror of 0.8.0 writes a needless tar if that is over ten minutes.
An old node may write a needless tar if the recovered one starts late.
