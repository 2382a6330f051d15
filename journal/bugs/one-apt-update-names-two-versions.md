# One apt update names two versions

State: fixed; [parallel clients](parallel-update-names-two-versions.md) have a remainder

**Found by** a model's check of a recorded history against the promises, before the release. It was a regression from 0.8.0.

**How it showed.** The answers of one update had several numbers in `Slipway-Version`: 104 updates of 191, whose client asked another redirector for each file. Every list fitted its `InRelease`.

**Cause.** The visit moved in mid-command, whenever what it had read was the same in the newer version.

**Fix.** By a model. Such a move now waits for a request that seems to begin a command: an entry point that has been asked for since the last one began, and is no retry.
If only a later repository has changed, the move has to come at that one. The first request then fixes the version to move to, and the answers until then come from it, since it has the same bytes for them. A wrong guess at either can't mix content.

The check of the promises then passed on the same seed, with 202 whole updates.

**Test.** `TestEveryAnswerOfAnUpdateNamesOneVersion`, and the model, which now counts commands that name several versions.

| Of 4,000 commands that poll | Before | After | Stale, before and after |
|---|---|---|---|
| dnf 4 | 2.3% | 0 | 7% |
| pacman | 2.2% | 0 | 5% |
| Parallel pacman; dnf 5 | 5.0%; 5.2% | under 0.05% | 0 |
| conda; micromamba | 9.0%; 8.2% | 0.1%; 2.2% | 0 |

**Cost.** A version that lands during a command is not given to that command, as in 0.8.0. A slow dnf 4 at a shared address is mixed as often as before (264 and 265 of 30,000), but names two versions more often (4.5%, from 2.4).

**What remains.** Seed 93104 of the check, with storms of faults, ran three times. In one, three updates in a row of one client named two versions, each changing at its second repository: the guess of where commands begin had got out of step. Their content fitted. The visit's first entry point now always begins a command after a pause, which `TestAPollerThatMissedItsFirstRepositoryOnceHasOneVersion` shows. In 16 more runs of 120 s, twelve of that seed and four of 93105, no apt update named two versions.
In another of the first three, 7 packages of retained versions gave 410, which is [a bug of its own](redirector-gives-410-for-a-retained-package.md).
Four of the 16 broke the rule `visit-retry`: [a pacman that retries](parallel-update-names-two-versions.md#after-a-failed-answer) was still given two names.

**What failed.** A first fix covered only apt's own connections. Moving only at a command's first request wasn't built: a client whose second repository changes would then need the guess, and be a command behind.
Remembering for good that a client had asked for several entry points at once gave 2.6% of a shared dnf 4's commands two names, since two machines look like that. A hold that nobody joins now clears it.
