# uv stays stale at the redirector

State: open

**Found by** a model that read the day's fixes, before the release.

**How it showed.** With several projects changed, twelve installs in a row, 4 s apart, got the old version, and a new project wasn't found. Two minutes of silence end it. 0.8.0 passes.

**Cause.** Since [its pages are remembered](pip-and-uv-are-mixed-at-the-redirector.md), only the guess at a poll moves it. uv keeps to no order, and waits for wheels in between, so no round is seen.

**Test.** `TestKnownUvsNextCommandGetsTheNewestVersion` is expected to fail.

**What was weighed.** Undoing that fix would bring back mixed installs, which are worse. [Rounds in any order](../visits.md#rounds-in-any-order) could be extended to pages. No fix has been tried, for lack of time.
