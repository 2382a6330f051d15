# `mirror --once` gives up on a checkpoint that is cut

State: fixed

**Found by** a model that tested the fixes to mirrors. 0.8.0 has it too.

**How it showed.** Over a link that drops each connection after 250 kB, every run failed within seconds on a checkpoint of 1.3 MB, and the next began at nothing.

**Cause.** A single run gave each source a fixed number of tries, and what had arrived is kept only in memory.

**Fix.** It tries again until no more of the checkpoint has arrived for `--timeout`. So does the request for a source's head, which may need the checkpoint too. Only a download that gets further than ever counts, so a liar can't keep a run going.

**Test.** `TestOnceGoesOnWithACheckpointWhileItKeepsArriving` in `internal/mirror`.

**Cost.** A run that can get no checkpoint at all fails after `--timeout`, where it failed at once.
