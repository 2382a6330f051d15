# A mirror waits long for a tagged version after a passing shortage

State: fixed

**Found by** a model that traced a verdict of the fault runner. One run of `faults --stages --for 60s` (seed 1) on busy cores had 3 violations of "a tag keeps one version". Its history was deleted unread, and only the end of its report was left.

**How it showed.** A mirror with `--keep-tags` found its disk full for a moment, and gave 409 for some tags long after it had room again. No answer named a wrong version, and the origin kept every tag. 0.8.0 does the same.

**Cause.** The wait after a shortage was ten times the length of the whole round, up to six hours. That counted the tags that did fit, and the time in which the keeper stood aside for a newer version.

**Fix.** It counts only the time of the tags that didn't fit, without the pauses.

**Test.** `TestOnlyTimeSpentInVainLengthensTheWaitAfterAShortage` in `internal/mirror`. Both of its halves were seen to fail without the fix. In the case, 0.8.0 still lacked the tag 75 s after room was made, and the fixed program had it after 41 s.

**Cost.** A tag that never fits is tried sooner at first. The wait still doubles.

**Is this what the runner saw?** Probably, but that isn't proved: the verdict didn't come again in 14 runs without the fix (12 of the new code, 10 of those with seed 1, and 2 of 0.8.0), nor in one with it. The cores were overloaded, so all had stalls, and most ended before the fault below.

- The three lines that were left (a 410 for a deleted tag, a 409 and a refused connection, at 95.5 s) look like the report's excerpt of failed reads, which ends at the first violation. Passing runs have such reads all the time.
- The last audit gives each server 20 s for its tags. In the three least loaded runs it began at 75 to 80 s, so it would give up at 95 to 100 s.
- Seed 1 wipes a mirror that keeps tags, and then fills its disk, at 53 to 58 s if the run gets that far. In one kept history two tags then didn't fit, and the round ended 7 s after the disk had room again. That sets a wait of over a minute. It ended after a second, which only a change in the lacking tags can cause, and those stop before the audit.

The judge is unchanged. The verdict can still come: 2 s of downloading in vain make a wait of 20 s.

**Wrong guesses.** That the new resumable download of checkpoints, or a lifted takedown, had stopped the keeper. No history showed either.
