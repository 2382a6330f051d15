# uv stays stale at the redirector

State: fixed; behind a proxy it can be one command behind

**Found by** a model that read the day's fixes, before the release.

**How it showed.** With several projects changed, twelve installs in a row, 4 s apart, got the old version, and a new project wasn't found. Two minutes of silence end it. 0.8.0 passes.

**Cause.** Since [its pages are remembered](pip-and-uv-are-mixed-at-the-redirector.md), only the guess at a poll moves it. uv keeps to no order, and waits for wheels in between, so no round is seen.

**Fix.** By a model, in three parts.

- uv keeps its connections until it exits. So a command begins where a new, direct connection asks, after 3 s of silence, for the page that began the last round. That round must have had no repeat and no failure.
- Rounds of anything but entry points may come in any order after their first. That is all that a proxy leaves to go by, and it takes two rounds.
- A page that only the newest version has moves the visit, if it [begins a command](pip-with-a-new-project-after-a-large-wheel-is-mixed.md). pip's used to do so at any time, which let `pip install app new` take an old `app`. That now fails until the visit moves.

**Test.** `TestUvsNextCommandGetsTheNewestVersion` and `TestANewProjectIsFoundOnlyAtTheStartOfACommand`, both seen to fail without the fix, and the case. `TestUvThatNeedsAnEarlierCommandsProjectKeepsItsVersion` guards the other side.

**Cost.** Several uvs at one address can move each other's visit, as other tools can.

**What was weighed.** A new connection alone is no evidence, since a retry after a redirector's death has one too. Any page of the last round would do for a command with several projects, but so would the retry of an answer that was lost.
pip gets no such rule: each of its source builds is a new process, which asks for `setuptools` again.
