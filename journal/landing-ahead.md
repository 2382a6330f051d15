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
That tree keeps an older head's files, so it is replaced every ten minutes or sixteen versions, for a few nodes a fix.

The verdict stays in the leader's memory. The log has only the base version and the stamp, from which a new leader, or the same one after an addition, makes the same nodes again. That costs it seconds, and the mirrors only what differs.
A stage that keeps growing is prepared for a tenth of the time.

A large stage that wasn't prepared is rehearsed by its landing. So there is one path, and a fix never has its nodes made again.

## Reading back

Release 0.6.0 believed a background reading for a day, and [landed rot](bugs/unseen-damage-in-a-stage-lands.md) that no server could repair. Now a reading counts for six hours, and only for revisions that half of the listed mirrors hold.
The marks are the leader's alone, and in memory. Putting them in the log would spare a new leader one reading, but it would then trust a majority that may have changed.

## Measured

The benchmark of 200,000 small files ran three times, alternately, on a quiet machine. The figures are the seconds until the mirror serves the landing.

| Cores | Before | After | Slowest fix before |
|---|---|---|---|
| 16 | 21.4, 18.3, 17.8 | 0.3, 0.2, 0.2 | 2.5 to 3.6 s |
| 3 | 36.9, 33.1, 28.4 | 0.3, 0.4, 0.3 | 4.0 to 6.6 s |

The landing now ends before that script's first fix, so [the lab's runs](earlier-figures.md#a-large-landing) time those. The work has moved and not gone: on four busy cores the stage is ready 14 s after it is spread.
The reading, the rehearsal and its spread were built together, and weren't timed apart.

A landing of 100,000 jobs with ids also puts those in the checkpoint, while the log waits. Merging them into the filter a block at a time took that from 1.1 s of CPU to 0.5 s.

## A landing's own index

A new list of 200,000 records can't be checked ahead. These are single runs of `slipway-lab landing --files 200000 --size 15GB --staged-size 15GB --versions 0 --jobs 200 --index`, with three nodes and a mirror on three cores of a busy machine.

| Change | What it gains in the leader's profile | Acknowledged | Served |
|---|---|---|---|
| None | | 9.2 s | 10.0 s |
| A record needs no lookup if the rehearsal brought a file of that path, size and hash, and nothing has changed it since | 3.0 s of CPU became 0.9 | | |
| The list of paths is the rehearsal's, with the landing's own merged in | 2.1 s became 0.8 | 3.8 s | 8.6 s |
| No patch is looked for among prepared files, and [the wait for a plan counts from the commit](patch-windows.md#the-second-round) | 3.4 s on each node | 2.5 and 3.3 s | 4.4 s, twice |

The target is 3 s. In the last one or two seconds the three nodes fill the three cores, and the leader is making the patch for the list itself. It wasn't run on quiet cores.

## At full size, on three nodes

The lab's state was made once, and restored for each run: 2 million files, 100,000 versions, and 250 GB logical in 200,000 staged files. Three nodes, a mirror and the fixes shared three cores of a busy machine, and the page cache was emptied.
These builds skipped the hashing of the stage and its reading ahead, to save an hour. After each restart the leader prepared the landing anew. Each row adds a change, and all but the last are single runs with Go's tracer on, so only the large differences mean anything.

| Seconds | Acknowledged | Served | Slowest fix, served | What the trace showed |
|---|---|---|---|---|
| Before | 1.12 | 29.3 | 28.9 | `status` counted the mirror as ready, though it held the nodes of the last preparation |
| Mirrors say which preparation they hold | 0.46 | 1.42 | 1.10 | Each node spent up to 2.7 s of CPU on planning a patch. The announcement waited 0.39 s for that, the bundle its whole 2 s, and the mirror 0.37 s for the bundle. |
| No patch is sought among prepared files | 2.30 | 3.71 | 1.36 | Not read. Some 250 fixes had come while the stage spread, against 140. |
| The tree is spread again after 16 versions | 0.93 | 1.89 | 1.91 | The patch's decision took 0.13 s. The mirror was restamping its whole tree, having taken the prepared one for a renamed folder. |
| Stages aren't searched for copies; two runs | 0.31, 0.46 | 0.50, 1.24 | 0.42, 1.22 | No trace |

The limit is about 0.12 s for the landing and 0.18 s for a fix behind it: a lone fix takes 0.06 s here, and a landing is a fix with a second round of cold reads. That is an estimate. The lab's first fix on the cold cache, which it doesn't count, took 0.3 to 1.8 s.
So the 3 s are met, and the 0.5 s for a fix in only one run of two. With 4 GB of real bytes in 3,200 files, and nothing skipped, the landing was served after 0.34 s and the slowest fix after 0.10 s. 20 GB were not run.

**Wrong guesses.** We had written that the mirror doesn't wait for the search for a patch, and had blamed its cold index. In the second row its sync read from the disk for 0.2 s.
The first cure for `status` compared the stage's whole tree. Every mirror would then have counted as behind after each new spread, so it compares the preparation's stamp.

**The cost.** A mirror that lacks a prepared stage when it lands now gets no patch for its files.

## What is left

- A symlink to a folder that changes in every version ends each rehearsal. The landing then takes the old path.
- `--when-spread` takes it too, since it sends its changes again and lands no stage.
- A landing's own index still misses 3 s on three cores, as above.
- A fix that comes just behind a landing was acknowledged after 1.1 s in two runs, which is 0.2 and 0.65 s after the landing. What it waits for wasn't found.
- After a restart on copies of their disks, the full-sized nodes took 38 to 55 s to acknowledge a first fix. That wasn't looked into.
