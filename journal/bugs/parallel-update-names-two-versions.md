# A parallel update names two versions

State: fixed after a retry, and for conda's downloads; open for a first move, a prompt and micromamba's probes, where a fix was built and lost

**Found by** a model, in its simulation of recorded clients, while it mended [the general case](one-apt-update-names-two-versions.md).

**How it showed.** A client asks for three repositories at once, of which two have changed. The answer for the third names the old version in `Slipway-Version`, and the others the new one. All of the content fits the new one.

**Cause.** The first answer must name a version before it is known whether the client will ask for all the changed ones together, and so move. The visit goes by what that client did last time, and has nothing to go by at its first move.

## After a failed answer

The check of the promises broke its rule `visit-retry` in this way on the real programs: in three of four runs of seed 93105, and one of twelve of 93104, with storms of faults.
A lone pacman's second database broke off after 3 to 6 s. It asked the next redirector, and that answer and the third named a newer version than the first had.

A model then simulated that client, with one try in five failing in one of six ways. Of 20,000 commands, 4,496 named two versions. Four things passed for the start of a command, or hid one:

| What happened | Now |
|---|---|
| A retry came while its answer was still owed | It is a retry |
| Its redirector had died before it could say that an answer was owed | A repeat of the last entry point is a retry, up to three times, if that file is unchanged and isn't the round's first |
| A thawed redirector took up a request that its client had abandoned | That begins no command |
| Late news of a failed answer hid the silence before the next command | The round's first entry point begins one all the same |

None of the 20,000 does now. With this and [the fix for 410](redirector-gives-410-for-a-retained-package.md), the check passed all of its 26 runs of 120 s on five builds, thirteen of each seed, where it had failed 10 of 16.

## What else was fixed

conda and its kin always ask at once, so they need no first move to show it. A hold that others joined no longer counts as one in vain. A client with more changed repositories than connections names the new version from its first answer.

| Commands that name two versions, of 160,000 in the model | Before | After |
|---|---|---|
| Polls | 490 | 480 |
| Polls and reads slowly | 1,220 | 602 |
| Errors and prompts | 5,768 | 4,029 |
| All that, stalls and other repositories, by a proxy | 9,263 | 8,901 |

**Test.** `TestAnUpdateThatRetriesNamesOneVersion`, seen to fail without the fix. `TestKnownAParallelClientsAnswersNameOneVersionFromItsFirstMove` is expected to fail.

**Cost.** A command for the last repository alone, just after one for several, may name an older version that has the same file.

## What remains

- **The first move of dnf 5 or parallel pacman.** Their first request is the same as dnf 4's and serial pacman's, which won't move. [Holding it](../experiments/visit-rules/hold-the-first-request.patch) for half a second tells them apart, and passed the test above. But the serial tools then waited too, their stale polls rose from 2,437 to 3,329 of 40,000, and one dnf 4 was mixed where none had been. That is too much for a header that no package manager reads.
- **A changed file that is fetched again** after a prompt, or after a failure that no redirector saw, is request for request a new command for that repository. Giving it the old file would keep the name, and make that command stale.
- **micromamba's polls,** 2% of which name two versions. Only its probes by HEAD do, which come before the move and of which it keeps nothing: without those, none of 20,000 does. [Counting them as reads](../experiments/visit-rules/probes-as-reads.patch) took the 467 to 59, but 59 polls were then stale where none had been, and among errors 2,747 where 2,386 had. A slow one was stale for up to 10 minutes, and it had been under 3. That wasn't kept.

**What failed.** Taking any repeat of the last entry point for a retry also took a parallel client's next command for one, since its order varies. 1.7% of its polls then named two versions, and 0.7% were stale. A client that is known to ask at once is now left out.
