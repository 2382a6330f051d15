# Crossing the push, far uploads, full stages and the scrub with faults

A model that wrote none of these features used them from the manual, with the built program, curl and apt, in network namespaces. Kills were SIGKILL, and full disks were filled tmpfs mounts.
[The scripts](experiments/crossing/) are `push.sh`, `uploads.sh`, `revisions.sh` and `scrub.sh`. They print `WRONG` for each check that fails.

## What it found

| | How | |
|---|---|---|
| A crash sent the scrub of a quiet store back to its first pack. Only a checkpoint saved its place, and only writes or a stop made one. | Two thirds into a pass, a node that was stopped needed 13 s more, and a mirror that was killed 77 s. | Fixed: each hundredth of a pass calls for a checkpoint |
| A restart late in a pass of 20 days could put the passes 45 days apart. The rest was reckoned from the resumed part alone. | By reading | Fixed: the shortest rest follows such a pass |
| At 200,000 revisions `stage remove` was refused, since it makes one. A stage with a taken-down file in its first revision could then only be dropped. | By reading | Fixed: 10,000 more may take files out |
| After a landing had been prepared anew, `status` counted a mirror with the old preparation as ready | It then served the landing after 29 s | [Fixed](landing-ahead.md#at-full-size-on-three-nodes) |

No byte of a change that didn't land was found in a lane, or on a mirror. No acknowledged publish was lost, and no taken-down file was served again.

## What was crossed

| | The push, to six mirrors | Uploads, 40 ms from three nodes | A stage of 200,000 revisions | The scrub |
|---|---|---|---|---|
| A kill | All nodes and two mirrors, in mid-publish | The leader in mid-upload; the publisher | The leader; all nodes; the landing's command | In mid-pass, beside a stop |
| A rerun | By `--id` | By `--id` | The first job, at the limit and after the landing; the landing | Passes after restarts |
| A full disk | A mirror | A follower | A follower, at the landing | The mirror, in mid-pass |
| Expiry | A pushed version | Leftovers | The version that the stage began on | In mid-pass |
| An embargo | Staged, copied into a publish, and landed | Private by hash, also at a removed node | Another stage's file stayed refused | Stayed off the mirror |
| A takedown | Within a bundle's ten seconds, with a mirror paused | Of bytes that had been left over; of a staged file | At the limit, with a revocation | In mid-pass |
| A recovery | From a mirror; the push then went on | From a backup | From a backup | From a mirror |

**The push.** One mirror was behind nginx as the manual has it, one behind nginx's defaults, and one ran 0.7.0. curl kept a lane open at each node and each new mirror, and `tap.py` tried every key that came on every bundle.
It found a file that had landed in all eight lanes. It found nothing of two dry runs, a staged file, two conflicts, or publishes that were refused for an immutable path, a key's prefix, a wrong index, an embargo or a takedown. Three of the notes in one lane had no key.
After the takedown, new lanes had nothing of the file. Its bytes did stay in the mirrors' freed memory, as they do in a disk's freed blocks.

**Uploads.** Publishers don't send to every node: [that design lost](far-publish.md#sending-to-every-node). They send to the leader over many connections, and it passes the pieces on at once.
So all three disks had the bytes of a conflict, a dropped stage and a killed publisher. No node gave them by hash, and they were gone a minute later.
A removed leader that went on running, and was restarted, got none of the later embargoed or public files, even from a publisher with the old `repo.toml`.

**The scrub** read 300 MB in 72 s, which is its 4 MiB a second, and rot in the first and last packs was found and repaired. Its only sign of progress is the time of its last whole pass.

## A stage at the limit

Three nodes held 200,000 revisions in at most 906 MiB each. They shared three cores with other work, so these times are several times too long.
A fix took 0.1 s, and an addition after a fix that made one of the stage's folders 0.09 s. But whatever reads every revision is slow:

| | Seconds |
|---|---|
| Refusing a file that another stage has under embargo | About 40 |
| A takedown in the stage | 34 |
| `stage remove`; `stage drop --revoked` | 87; 50 |
| A second `stage remove`, and `stage spread` | Each gave up after 30, as the lead had moved |
| The first fix after all nodes were killed | 25 |
| The landing, which was therefore neither spread nor prepared | 113 |

The origin then listed all 402,722 files of the jobs and fixes. The mirror had not fetched the landing a minute later, when the script stopped it, so its two checks there printed `WRONG` and prove nothing.
The slowest fix beside the builders took 9.8 s.

The recovery was run afterwards, on idle cores, from a backup of the full stage. It took 22 s, and the landing then 29 s. The mirror served that 7 s later, with the same files, and without the taken-down, revoked or embargoed ones.

## What wasn't

- A pass of days, or a store large enough for the faster pace. The runs cut the wait before a first pass from ten minutes to 3 s.
- Power cuts, lost packets, distance between mirrors, and more than one level of relays.
- The search of mirrors' memory is weak: it found a landed file in two of four mirrors in one run, and in none in another.
- Kills were timed by the clock, so some will have missed the step that they were meant for.
