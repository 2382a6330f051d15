# Landing ahead

A stage of 250 GB in 200,000 files took 142 s to land from the page cache, a mirror that held it needed 10 s more, and a fix waited 8 s. Three things cost in proportion to the stage.
Every node read every byte back. The leader judged each change and built 50,000 nodes, which the followers and mirrors then fetched and sealed. And each node bore the landing's stamp, so a fix that reached that stamp had them all made again.

## Where the stamp comes from

A node's hash covers its entries' stamps. So nothing can be built before its stamp is known.

| Option | Verdict |
|---|---|
| Make the landing itself faster | Four processes must each store and seal 50,000 nodes, which takes each about 7 s of CPU. Sharing that among cores helps no small mirror. Not built. |
| Stamp it for the announced hour | The hour may slip, and an early landing would move every later file's time ahead. Not built. |
| Let a folder's entry give its stamp to what is beneath it | A new tree format, which old mirrors and clients can't read. A rebuild is also scattered among files that stay. Not built. |
| **Keep the stamp of the day it was prepared** | Chosen. No format changes, but a version now brings entries that are older than its parent. |

Readers need only that a path's time rises when its content changes. That holds if nothing has given the path a later time since. So a rehearsal is carried over **each** version, and not from one head to another: a file that came and went leaves no trace in the difference.
For the same reason the landing's turn waits until the tip has committed.

| What could give a later time | What is done |
|---|---|
| A version changes a staged path, even if it is undone | The rehearsal ends. That is usually a conflict anyway. |
| A version brings a symlink, which lends its time to what it leads to | It ends, unless the symlink leads to a file that the stage leaves alone. |
| The stage repoints a symlink, and a fix changes the old target | Replaced symlinks get the landing's stamp. They are few. |
| A tool asks by its own clock whether an index has changed | Replaced indexes get it too. |

`TestARehearsedLandingAgreesWithAFreshJudgementAndTimesRise` compares 12,000 random stories with the ordinary landing, and follows readers' paths through them.

A takedown covers the entries up to the head's stamp. In a quiet repository a prepared tree is newer than that, and would have kept the bytes. We first meant to take the prepared tree out before each takedown, but a mirror that is behind would still hold it.
Using the head's own stamp fails when the stage replaces what the last version brought. So the state has each preparation's stamp, a takedown covers up to the latest, and the next version's stamp lies past every takedown's.

## How the tree gets there

The prepared tree is a folder of the stage's own tree. Replication, refs, disclosure, backups and the mirrors' stager then need nothing new, and a mirror on 0.7.0 fetches it too. At the landing a mirror finds all but a few nodes sealed.
We first gave mirrors the numbered files beside it. They then counted each byte twice, and one with room for the stage would have refused it.
That tree keeps an older head's files, so it is replaced every ten minutes, for a few nodes a fix.

The verdict stays in the leader's memory. The log has only the base version and the stamp, from which a new leader, or the same one after an addition, makes the same nodes again. That costs it seconds, and the mirrors only what differs.
A stage that keeps growing is prepared for a tenth of the time.

A large stage that wasn't prepared is rehearsed by its landing. So there is one path, and a fix never has its nodes made again.

## Reading back

Release 0.6.0 believed a background reading for a day, and [landed rot](bugs/unseen-damage-in-a-stage-lands.md) that no server could repair. Now a reading counts for six hours, and only for revisions that half of the listed mirrors hold.
The marks are the leader's alone, and in memory. Putting them in the log would spare a new leader one reading, but it would then trust a majority that may have changed.

## What is left

- A symlink to a folder that changes in every version ends each rehearsal. The landing then takes the old path.
- `--when-spread` takes it too, since it sends its changes again and lands no stage.
- A landing's own index is parsed and checked when it arrives, and its list of paths is then made by comparing the trees.
