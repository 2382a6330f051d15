# Skipping ahead

## The problem
A mirror on 1 Mbit/s needs 37 days for 400 GB. Meanwhile 10,000 versions are published, and each is gone from the origin within four
days. Whatever it aims for will expire, and a mirror that always aims for the newest spends its link on files that change again.

## Policies
`internal/store/retention` has a simulated origin and mirror that move bytes and leave every decision to the real code: 20,000 packages of
20 MB, 5 GB a day of Zipf churn, a publish every 5 minutes that rewrites a 10 MB index, and 48 h of retention with holds to 96 h. Chunks
save nothing, and manifests are free. The rivals are in `experiments/skip-ahead`.

Days to the first whole version; "never" is over 200. In the last column the link falls to a tenth for three hours a day.

| Mbit/s | 37 | 10 | 2 | 1 | 0.5 | 0.5, 20 MB index | 0.5, busy evenings |
|---|---|---|---|---|---|---|---|
| The floor: the tree over the rate | 1.00 | 3.70 | 18.5 | 37.0 | 74.1 | 74.1 | 83.5 |
| Always the newest | 1.01 | 3.91 | 25.0 | 81.4 | never | never | never |
| The same, oldest files first | 1.00 | 3.72 | 18.9 | 38.7 | never | never | never |
| The newest until 5 minutes remain, oldest first | 1.00 | 3.73 | 19.3 | 40.1 | 89.8 | never | 105.7 |
| Finish the target, or jump when it expires | 1.00 | 3.70 | 19.7 | 42.8 | 106.3 | 106.4 | 127.3 |
| The same, oldest first | 1.00 | 3.70 | 19.1 | 39.5 | 87.2 | 87.2 | 100.2 |
| Keep a target in reach, in tree order | 1.00 | 3.70 | 19.8 | 44.2 | 123.5 | 124.4 | 159.5 |
| In reach by the last minute's rate, else jump hourly; oldest first | 1.00 | 3.70 | 18.9 | 39.1 | 85.2 | 85.2 | 102.1 |
| In reach by the better of that and the sustained rate, else hourly | 1.00 | 3.70 | 18.9 | 39.1 | 85.2 | 85.2 | 98.7 |
| **The same, jumping every 12 h** | 1.00 | 3.70 | 18.9 | 39.2 | 85.4 | 85.4 | 99.2 |

**The order matters far more than the choice of target.** Oldest first saves 38 days at 0.5 Mbit/s, and without it judging reach is worse
than not judging at all: every jump starts again on the files that change most. With it, judging reach gains only 2% on waiting for the
expiry. It stays because the same sum tells the volunteer, days earlier, that the link can't keep up.

Jumping every 12 h makes 163 jumps at 0.5 Mbit/s where hourly makes 1,950, for 0.1% of the time. A jump costs a walk of the unfinished
tree for each pass, and whatever was in flight. The price of keeping a target is a first version up to 96 h old.

I expected a link that is slow every evening to stop a mirror from ever finishing, since a minute's rate was used to foretell four days.
It cost 3%. It did make a real mirror drop a target that was in reach: it judged by its first three seconds, and with the false races
below took 44 s for a copy that now takes 31 to 33. The rate was also overstated, 160 kB/s under a limit of 100, because each half second took the larger of two
lumpy counters. A restart used to forget how long the target had been superseded, which cost 2% with a kill every five hours.

## Mistakes that are reverted
The newest version was at first measured against the target only if the tree had shrunk. A bad rebuild replaces bytes and adds none, so
now every newer version is surveyed, in at most a twentieth of the time, and the mirror jumps if that one is 5% nearer.

That jump has a trap. A mass delete is very near, so a first copy goes to it, and clean-up then frees all the rest. With half the packages
deleted for 12 h on day 20, the copy at 1 Mbit/s took 50.2 days. It now keeps what a jump leaves behind for one retention, if that is over
a twentieth of the tree, and takes 39.6. Nothing else is freed meanwhile unless the disk fills, so this is for first copies only: a mirror
that has a version retains the deleted files anyway, and risks only one transfer's progress.

## What a jump throws away
`slipway-lab slow outlast` jumps every 3 s, and its link carried 1.18 and 1.12 times the tree and its changes on seeds 1 and 2, against a limit
of 1.1. Each jump cancelled four requests in the middle of objects of up to 512 kB. Now each request ends with the object that it is
receiving, for up to 2 s and only while bytes come. Letting whole batches finish was not built: that is 13 s at 10 Mbit/s.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Times the tree and its changes | **1.12** | 1.06 | 1.00 | 1.02 | 1.01 | **1.14** |

In a rerun of the two that still fail (1.13 and 1.11), the mirror stored 99% of what it read, and nothing twice. The excess is files that were
replaced after it had fetched them. The limit allows for the bytes that changes add, 6.8 and 6.1 MB, but these changes took the tree from 148 to 58 MB
and from 99 to 57. No mirror can know which of the first version's files will go, so on such seeds passing is luck.

## Bytes that are about to be replaced
`first-copy` took 1.11 times its floor on seed 2001, and the last word on it was "headers, and 3 s over four restarts". A trace of the link, the
pool and the packs every 50 ms showed otherwise: a restart costs 0.2 s, and a run that stayed on version 1 took 1.06. The failing runs jumped to a
smaller version. By then 54 MB had been replaced *before* the mirror came to them, and under 5 MB after. It had the newer manifests all along.

So a first copy now compares its target with the newest version twice a second, and leaves what has been replaced until last (`replaced.go`). One run of each:

| Seed 2001 | Seconds | Times the floor |
|---|---|---|
| Compare after each survey | 100.6 | 1.113 |
| And at a restart | 100.7 | 1.114 |
| Compare twice a second | 100.5 | 1.112 |
| **And save the tree that was compared with** | 97.7 | 1.078 |

The first three gained nothing because of the kills. What has been put off is first in tree order, so a restarted mirror asked for it at once, and
it lacked some of the newest version's nodes for the next 10 s. A relay that is feeding others keeps to the tree's order, or they would wait for what it skips.

`experiments/skip-ahead/order.patch` replays both scenarios on paper, without kills or manifests. It gave 1.108 and 1.070 for seed 2001. Over 200 seeds:

| Policy | `first-copy` over 1.1 | Its mean bytes, of the first tree | `outlast` over its first limit | Its worst |
|---|---|---|---|---|
| Tree order | 5 | 0.997 | 23 | 2.5 |
| **Replaced files last** | 11 | 0.985 | 26 | 2.5 |
| Large files last | 9 | 0.995 | 41 | 2.1 |
| Both | 13 | 0.984 | 33 | 2.1 |
| Never leave a target that is in reach | 0 | 1.000 | 20 | 2.4 |

The last row would pass `first-copy` always, and is the slowest. The floor is that of the version served, so a jump to a smaller version can end the copy
sooner and still raise the ratio. The chosen order makes such jumps pay more often: it is 1.2% quicker on average, and **misses the ratio on more seeds**. I chose the time.
I expected large files last to help, since one lost archive is what fails a seed. It only makes a moderate loss certain.

No order saves `outlast`. On seed 7110, 68 MB were replaced after they had been fetched, beside a tree of 116 MB. So the scenario now asks the mirror, at each publish,
which of the first version's objects it already holds, and has a second limit that allows for those alone. For a few commits that replaced the first, but it is looser
on just the seeds that fail, so the first is back and they still do. The second is the tighter on most seeds, and it found:

- A jump to any nearer version dropped the objects under way, as only a revert should: 1.12 on seed 7103, and 1.07 once mended. Such jumps also kept `/status`
  from saying that the link couldn't keep up.
- Ages were told apart by factors of four, so files that changed soon after an import shared its pass. The oldest stamp now has a pass of its own. Simulated at true
  scale just after an import, 1 Mbit/s takes 39.8 days instead of 40.3, and 0.5 takes 86.5 instead of 88.8.

What is left is 5 to 10%: headers, what three kills drop, and files that are replaced between being asked for and arriving. Four batches are 13 s at 10 Mbit/s.

### The order that the mesh lost
With the mesh, `outlast` on seed 1 went from 1.14 times the tree and its changes to between 1.28 and 1.36. That seed has an 84 MB file which is replaced after 52 s, so all depends on how much of
it has been fetched by then. A trace showed that the walker's batches reached the pool in any order, as each had its own goroutine, and often the eighth came first. That
would be harmless if all 32 MiB were then fetched, but this mirror jumps every 3 s. And a file that the pool has been told of can't be put off, which at 37 Mbit/s is 7 s of the copy.

One run of each, side by side with others; two of the last for `first-copy`:

| | `outlast` seed 1, and MB fetched and then replaced | Seed 8102 | `first-copy` seed 2001: seconds, MB on the link, MB served, times the floor |
|---|---|---|---|
| 0.3.0 | 1.14, 11 | 1.16, 20, in an earlier run | 100.1, 446, 433, 1.069 |
| The mesh | 1.36, 24 | 1.14, 16 | 101.8, 452, 420, **1.121** |
| Plan two batches ahead, always | 1.04, 4.7 | | 101.2, 451, 432, 1.085 |
| Batches in order | 1.00, 3.3 | 1.18, 19 | 101.4, 452, 420, **1.117** |
| **In order, and two ahead once a file has been put off** | 1.02, 3.6 | 1.17, 19 | 100.1 and 100.4, 445, 420, **1.103** and **1.107** |

Both rules are for first copies only. An update's peers trade what they hold, and it was tuned with all of a change wanted at once.

Two misses remain. `first-copy` is as quick as 0.3.0 and moves no more bytes, but the moment of a survey decides which version it ends on, and the smaller has the lower floor.
Seed 8102 loses an 11 MB file that is replaced after 64 s. Changes pick files blindly, so every order loses the same on average, and one that saved this file would be fitted to the seed.

## False races
No simulation showed this one. On a real 1 Mbit/s link with six sources, a lone 10 MB publish took 203 to 238 s against a floor of 80,
and crossed the link 2.4 to 2.8 times (`slipway-lab slow lone`). One run of each:

| | A mirror just started | One whose link had been fast |
|---|---|---|
| Before | 238 s, 2.81 times the bytes | 203 s, 2.40 |
| Call off a race that doesn't raise the total rate, and a rival that trails another; more patience on a slow link | 113 s, 1.33 | 92 s, 1.07 |
| And read a body in pieces that follow its rate | 86 s, 1.02 | 87 s, 1.03 |

I blamed packet loss, since the link dropped 44% of what it was sent. The larger cause of the false alarms was that `net/http` returns from
a chunked read only with a full buffer. The pool saw each object arrive at once, after seconds of silence, and called in a rival. Racers
that started from a stall went the same way through the batch, and none was ever cancelled. A source that lost such a race could also be
reported to the origin as failing; now it is blamed only if the rival raised the total by half.

The cost: once a link is known to be slow, a dead source is noticed after 4.6 s at 1 Mbit/s and 0.8 s at 10, not 0.4 s. Announcements
still compete with content on a full link, so word of a revert took from 0.2 to 14 s to be acted on at 1 Mbit/s.

### On a link that has just slowed
`lone` once took 1.13 times the bytes on seed 8102. Nine more runs of that seed passed, but a trace of every request showed the same waste in all eight that had one.
The pool still believed in 85 MB/s, and only the origin may prove a link slow. So each of three batches gained a rival every half second, up to 18 connections
behind a 6 kB queue, and the origin's first bytes took up to 6 s to get through. The proof then raised patience to 5 s, and the other batches raced on for all of it.
Hardly any object arrived twice: the loss was parts of objects. A simulated link reproduces it, at 1.06 with a prompt origin and 1.12 with one unheard for 7 s, and now takes 1.01.

Times the bytes, for the mirror whose link had been fast; eight or nine runs of each, side by side:

| | 1 Mbit/s | 10 Mbit/s |
|---|---|---|
| Before | 1.04 to 1.06 | 1.01 to 1.09 |
| A relay that makes no difference gives way to the untried; a futile race ends within a glance; a part-received object counts in choosing the winner | 1.01 to 1.06 | 1.02 to 1.09 |
| And the winner may be one that a loss has just silenced | 1.01 to 1.03 | 1.01 to 1.10 |
| **And judge a request by the object that it is sending, not the last that it sent** | 1.01 to 1.04 | 1.02 to 1.07 |

The third row kept a source whose large part was of an object that its rival had already brought. At 10 Mbit/s there was a second cause: the first window includes the
link's idle start, so any rival seems to help, and two sources sent the same objects for seconds. What is left there is the first race, and the object at which two racers meet.

The cost: a source that dies in mid-object on a full link can keep its batch for up to 5 s more. Letting losers finish their objects was not built. It needs every rival
to start at a different place, and a relay gets its objects in order.

## Between expiry and clean-up
`disk` on seed 1 has one sample over 1.3 in some runs. I had put it down to clean-up following "by a second or so". In a traced run that failed at 1.40, the collection began in
the same millisecond as the expiry, and took the origin's packs from 306 to 234 MB in 39 ms; the mirror's took 83 ms. The failing sample, 320 MB, fits only that gap.

The gap itself can't be closed: the 84 MB are owed to readers until the expiry, and are there until the files are unlinked. What `/status` says during it is dealt with in
[full-disks](full-disks.md#status-during-a-collection).

## The race detector and simulated clocks
`go test -race ./internal/mirror` crashed inside the detector in 3 of 16 runs. The runtime gives all of a bubble's timers one race context, and a goroutine that finds
its timer already due fires it on its own thread. Eight goroutines that wait on `time.After(0)` crashed six runs of six on two threads, and none of six on one.
So `testnet.Bubble` keeps to one thread under the detector.

## What else real processes found
- A frozen mirror counted two ticks of the freeze against its versions, 1.5 s of a 10 s retention. A sleep that overruns now counts as nothing.
- `--disk-limit 40MB` used 45, because the reserve for clean-up was not counted.
- A tree of 40 kB a file, with changes of full size, lost 40% of its bytes during one first copy, so it has two floors. The
  disk peaked at 1.4 times the distinct bytes just after huge archives expired, and was at 1.1 four seconds later. A tree of 10 kB a file
  hides both, so [the audit](audit.md#tests-that-were-changed-later) put the first one back.

## Failover on a busy machine
`failover` failed now and then under load, with up to 32 MB from the origin where 5.5 would do. I guessed that a slow lookup had the second mirror backed off. Twenty runs at once on four
cores failed 19 times, and the traces that I read showed no such backoff. The session names its servers, the origin's nodes last, and every named server but the first was a standby. A standby
gets whatever is late by a few round trips, and on a near link that is 30 ms.

Origin nodes that are named after every mirror are now last resorts, as they are for a client that uses the list. The same twenty runs all passed, with at most 6.1 MB.
The cost: if the mirrors hang, such a session waits 1.5 to 3 s for the origin, and it stays with a mirror that is slow but sends 500 kB/s.

## The slow scenarios on other seeds
[The manual](../docs/internals/retention.md#with-real-processes-on-shaped-links) has one run of seed 2001. Before the mesh, every scenario also ran on seeds 1, 6, 8101 and 8102, and `first-copy` and `outlast` on 8103 to 8105.

- **`outlast`** failed on seeds 1 and 8102, and on earlier commits on 7101, 7108, 7110 and 7111, at up to 1.44. Its second figure was 1.06 to 1.07 on all eight seeds.
  Seed 1 [now passes, and 8102 doesn't](#the-order-that-the-mesh-lost). The others have not been run again.
- `first-copy` took 1.06 to 1.09 times its floor, and on seed 2001 now takes 1.103 to 1.107. By [a model](#bytes-that-are-about-to-be-replaced) it **exceeds 1.1 on about one seed in
  twenty**: the mirror finishes sooner by jumping to a smaller version, and is measured against that one.
- `lone` took at most 1.07 times the bytes at 10 Mbit/s and 1.04 at 1, in nine runs of seed 8102 at 8e4ee7e.
