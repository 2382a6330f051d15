# Five years of history

**The problem.** `slipway-lab age` had only run whole at toy size. A model ran it at the sizes below, once each, on four cores of a machine whose load was 60 to 150. So the times say little, and the memory more.
Every whole run kills all servers, and kills the mirror again while it catches up on targets that expire. The origin may have 1,024 MiB, and the mirror 200, its program's file included.

| Files | Versions | Tags | Deleted packages | Suites | Missed | Nodes | Origin, MiB | Mirror | |
|---|---|---|---|---|---|---|---|---|---|
| 5,000 | 200 | 20 | 547,500 | 91,250 | 3,000 | 3 | 733 | **227** | Before the fix |
| 2 million | 10,000 | 1,825 | 547,500 | 91,250 | 3,000 | 1 | 734 | **310** | Before the fix |
| 5,000 | 200 | 20 | 547,500 | 91,250 | 600 | 1 | 733 | 198 | |
| 2 million | 2,000 | 100 | 547,500 | 91,250 | 600 | 1 | 736 | 197 | With a heap profiler |
| 5,000 | 200 | 20 | 5,000 | 912,500 | 30,000 | 1 | 370 | 163 | Ten times the suites and the missed packages, at 100 Mbit/s |
| 5,000 | 200 | 20 | About 2.6 million | | | 1 | 735 | 194 | Stopped half way to ten times, before any kill |

No command was refused, and the mirror gave right bytes. The second row's mirror caught up on a day's packages in 134 s at 10 Mbit/s, where the bytes alone take 120.

**What broke** was the mirror's memory, [in saving the checkpoint](bugs/large-checkpoint-passes-a-mirrors-memory.md). It now passes with 3 MiB to spare, so another run may not.
[`--keep-times`](bugs/keep-times-reads-the-whole-audit-log.md) is the one command that slows with history. In the first row's run the other publishes took 2 to 5 s too, while the machine was at its busiest; no later run repeated that.

**Not run.** The 547,500 versions: at the 150 a second that those cores gave they take an hour, and we stopped at 14,000. Ten times the files, the versions, the tags or the deleted packages. Three nodes at full size, for want of disk.
