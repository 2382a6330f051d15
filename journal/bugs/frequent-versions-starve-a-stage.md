# Frequent versions keep a stage from spreading

State: fixed

**Found by** a model that [crossed stages with other features](../crossing-stages-and-patches.md).

**How it showed.** One publisher made versions of a few bytes each, while a stage of 2 MB spread to two mirrors over loopback. One mirror ran 0.7.0. Either could be the one that fell behind.

| Versions a second | Until both mirrors had the stage, in two runs |
|---|---|
| 2 | 1.1 s and 1.0 s |
| 4 | 1.0 s and 1.1 s |
| 6 or 7 | 4.1 s, and not in 12 s |
| 8 or 9 | Not in 12 s, twice |

In the second run small pushes didn't pause stages, which was no cure. Beside 11 versions a second, a stage of 81 kB hadn't arrived after 60 s. `status --wait-stage` waits for as long as this lasts.

**Cause.** A mirror's stages stand aside during each of a version's jobs, and for `stagePause`, 150 ms, after it. A push does the same. If the next version comes within that time, they never resume, however idle the link is.

It was worse than loopback showed. Each version also cancelled the stage's requests, so on long paths 2.5 versions a second stopped it, and at 1 Mbit/s one every 2 s.

**Fix.** Once three or four versions have come sooner than a stage can use the gaps, it goes on beside small ones. Those are asked for first, and have lanes of their own. A large version stops it as before.

| In the simulator, beside versions of 2 kB | The stage before | Now | The versions' median; worst, before | Now |
|---|---|---|---|---|
| 60 MB, 28 fast mirrors, 10 a second, pushed | Not in 30 s | 9.3 s | 0.06; 0.10 s | 0.08; 0.37 |
| The same, asked for | Not in 30 s | 8.9 s | 0.09; 1.8 | 0.28; 1.7 |
| 30 MB at 10 Mbit/s, 5 a second | Nothing in 60 s | 27 s | 0.20; 0.32 | 0.28; 0.65 |
| The same, one every 2 s | Not in 60 s | 34 s | 0.40; 0.43 | 0.29; 0.43 |
| 3 MB at 1 Mbit/s, 5 a second | Nothing in 60 s | 29 s | 0.23; 0.34 | 0.93; 1.7 |

[`starve.sh`](../experiments/crossing/starve.sh), with both mirrors new, now takes 1 s up to six versions a second, and 2 s at 10 and 15.

We first let the stage's requests run on, but made new ones only between versions. A distant mirror that asks is never between versions at 10 a second, so its stage still stopped.

**Test.** `TestAStageSpreadsBesideFrequentVersions` and `TestOnlySmallVersionsThatComeOftenSpareAStage`.

**Cost.** While versions are that frequent, a small one waits in the link's queue behind the stage: 0.7 s at 1 Mbit/s. A mirror of 0.7.0 still stops.
