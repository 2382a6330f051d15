# Frequent versions keep a stage from spreading

State: open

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

**Fix.** None. A shorter pause would only have a distant mirror's requests cancelled before their replies began. Stages need a turn once the gaps between versions have added up, and what that costs a fix must be measured on slow links first.

**Test.** None. [`starve.sh`](../experiments/crossing/starve.sh) shows it.

**Cost.** Have builders add to a stage, and land it once a second or less often. A stage can still land, and mirrors then fetch it as a version.
