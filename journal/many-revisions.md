# A stage of 100,000 jobs

0.7.0 allowed 50,000 revisions. An addition cost in proportion to the stage, took seconds after an idle spell, and the leader was near its heap limit.
The plan was to move the revisions out of memory. A profile said otherwise.

`experiments/scale/jobs.sh` sends jobs of two small files, each with an id, from 128 builders to one node, beside a fix a second. At each tenth it times 100 lone jobs.
The runs below shared three cores of a busy machine with their load, so CPU times are the better guide. Each is one run, and each row adds one change.

| | Lone job at the start | At 49,000 or 50,000 | At 100,000 | Slowest fix | Peak memory |
|---|---|---|---|---|---|
| Before | 5.4 ms, 6.0 of CPU | 118 ms, 140 of CPU | Refused | 0.40 s | 618 MiB at 49,000 |
| No listing or copying, and a held preview | 7.2 ms of CPU | 9.5 ms, 21 of CPU | 11.8 ms, 37 of CPU | 1.41 s | 763 MiB |
| Snapshots that rest | 5.4 ms, 5.7 of CPU | 10.2 ms, 12 of CPU | 9.3 ms, 16 of CPU | 0.42 s | 732 MiB |

A lone job's CPU time includes the clean-up after the crowd that went before it, and in the last row varied from 6.6 to 16 ms with no trend. In the crowd a job cost 3.4 ms at the start and 3.3 at the end.

A last run, with every change, was noisier. Its lone jobs took 237 ms at the start, 10 to 23 ms up to 80,000, and then 150 and 79 ms; other programs' syncs on that disk are the likely cause, which was not checked. A job after 45 idle seconds took 16 ms.
Its crowd cost 3.8 ms a job at the start and 3.1 at the end, and it peaked at 732 MiB.

Two later runs had three cores to themselves, and **missed the target** of 1.5 times the first job. The second shared its disk, and its machine grew busy towards the end.

| | Lone job at the start | At 50,000 | At 100,000 | One job after 45 idle seconds | Peak memory |
|---|---|---|---|---|---|
| In memory, so with no wait for syncs | 3.3 ms | 4.4 | 5.4, or 1.6 times | 8.1 | 741 MiB |
| On a disk | 5.0 ms | 6.0 | 12.0, or 2.4 times | 12.4 | 744 MiB |

In the crowd a job's CPU time rose from 1.8 to 3.1 ms, and from 2.1 to 3.8. What grows wasn't profiled.

On eight idle AMD EPYC cores, in three alternating runs to 12,000 jobs, a lone job went from 6.2 to 7.5 ms, 7.6 to 8.1, and 7.1 to 7.4. Before, it went from 6.5 to 22.9 ms, and two of those runs didn't end in their 42 s.

## What cost

- **Each group listed the tree's five folders,** to drop the revisions that had ended, and formatted every number twice. That was a third of all CPU time. The count of one folder now shows whether any has ended.
- **Each group copied the list of revisions.** It now appends in place.
- **The preview was freed after 30 idle seconds,** and making it again reads every revision: 3 s at about 55,000. So did a dry run, a rerun of a job, and any fix to a file that the stage replaces.
  From 64 revisions the leader now holds it, as a reader holds an expired version, and carries it to each new head within 5 s. Without that it would keep an old head's files for good. After 50 idle seconds a job took 11 and 14 ms in the last two runs.
- **A snapshot was taken every second,** since each group replaces the stage's tree, and a lagging follower must not be sent entries whose trees have gone. That only matters if a follower lags.
  So a snapshot now rests a second for each MiB, unless one in touch is behind or needs it. With a rest of 60 s forced, the simulated fault runs of the log all passed, but for the one that counts its entries.

A ref would also have kept the preview, but costs a sync for each group, and no other node could repair it. Touching it under each lease would have stopped the collector from searching its pack.

## Revisions stay in memory

Between 50,000 and 60,000 the live heap was 207 MB, of which the revisions and their outcomes were about 40 MB, and the last snapshot 24 MB. The rest of the peak is garbage that the runtime keeps until it nears its limit of 700 MiB.
Landing, dropping, revoking and recovery all decide from the revisions inside the state, which reads no disk. Moving them to the stage's tree would have put each of those decisions on the leader's word, to save a fifth of the live heap. It was not built.

So there is still a limit, of 200,000. A snapshot still holds every revision, and a node with 100,000 took 2 to 5 s to restart.

## 100,000 retained versions

The same script with `-` for the stage, after these changes: the node peaked at 785 MiB, and at 740 MiB in a restart of 9 s. A lone publish went from 5 to 13 ms, and the slowest fix of each tenth took 0.5 to 2.4 s, beside 128 builders on the same cores.
Between 70,000 and 80,000 the live heap was 356 MB. Every root is [still in each snapshot](bugs/115-memory-and-slow-peers.md), and each entry still compares the state's list of versions with the store's.

## What remains

The preview is made again after a change of leader, in the background. It is also made again, while additions wait, if a fix deletes a folder that the stage names, or changes a file that the stage has with the head's own bytes.
A fix that makes such a folder no longer has that effect, unless the stage's is empty: the next addition took 0.09 s at 199,000 revisions.

Whatever reads every revision, such as `stage show`, `stage remove` or a landing, still does so; there is no index by path. Most of its garbage was two 4 kB buffers and two coroutines for each revision.
Without those, `BenchmarkAddingUp50000Revisions` allocates 121 MB and not 565, and took 0.72, 0.52 and 0.58 s against 1.16, 1.04 and 0.63, in alternating runs on a busy machine. The stage at the limit was not timed again.
