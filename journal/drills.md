# Drills: the faults that need an operator

The [fault runner](fault-runner.md) passed 200 seeds of 0.3.0, and checks from outside then found lost publishes and wrong answers in it. The runner could
not have found them. It replaced whole disks only, never more than a minority, never ran `recover`, and excused any mirror that had lost its disk.

## Options

| | For | Against |
|---|---|---|
| Add `recover` to the random faults | Meets every other fault | The judge follows one chain of roots with no gaps. A recovery jumps and may fork, and every check of publishes rests on that chain. Most seeds would also lose too much for anything to be owed. |
| A script for each fault, with its own assertion | Short | Finds only what its author had in mind, and has no load |
| **A scripted disaster, under a load that only adds files, with one judge for all** | What a version must hold is every acknowledgement up to its number, whatever happened to the chain | No conflicts, deletions or expiry, which the random faults cover |

A drill tells the judge one thing: the newest version that the recovery had within its reach. The checks of clients, servers and numbers are the random
runner's own. Losing only the store needed no operator, so it also became one of the random faults.

## What they find in 0.3.0

| Drill | The judge's verdict |
|---|---|
| `stores` | A node's `/latest` fell from 96 to 39. At the end no node could give the whole head. |
| `vouch` | Publishing never resumed, and there is no such command |
| `survivors` | Publishes that the other survivor had were lost |
| `backup` | Publishes that the mirrors had were lost, and their versions gave 410 |
| `backup-alone` | Honest mirrors gave exit 7. A working copy was acknowledged without the files that the recovery had lost. |
| `old-disk` | Every node's `/latest` fell, from 56 to 37, and publishes were lost |
| `left-behind` | Publishes were acknowledged after the recovery, and lost |
| `origin-down` | A restored mirror offered 16 after 52, and a new client found no mirror |

## What they found in the fixes

The drills were written from the design and the manual, not from the fixes. `left-behind` at once failed 3 seeds of 5 on a build that passed the plain
reproduction. With the cut still in place, a publisher that keeps no state was acknowledged by the old nodes in about one try of four, though it could
reach the recovered node too. It takes a load to show that, since each try is a race.

## Where a drill was wrong

In one `backup` run of 45 drills, the power failed 30 ms after an acknowledgement. Mirrors had that version's root and none had all of it, so `recover`
refused and named the `--up-to` that gives it up, as the manual says. The drill took the refusal for a failure. Its operator now follows that advice. What
the recovery owes is unchanged: every version that a mirror was seen to offer, or with a majority of disks every one that was acknowledged.
Half of the seeds now lose the disks just after a large publish, since 24 more runs didn't meet the case by chance.
