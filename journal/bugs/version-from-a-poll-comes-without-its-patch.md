# A version that a poll brings comes without its patch

State: fixed

**Found by** a model that traced why `TestAMirrorLearnsThatItsLinkIsSlowFromAPatchThatCameLate` had failed 2 times in 200, on a simulated clock.

**How it showed.** That test's mirror sometimes fetched a whole file in place of a patch.

**Cause.** Only an announcement or a fresh head carried the patch's note. A mirror with no key also polls `/head` every 10 s, and any mirror does when its announcer is silent. If that answer came first, the sync began with no note, and never asked again. The test publishes on whole seconds, as the poll beats, so the two can meet. Every `mirror --once --source` went without patches in the same way.

We first suspected the measured rate, but it was 130 to 142 kB/s in all of 108 runs. The test itself never failed for us in about 500, so that this was its failure is inferred.

**Fix.** A mirror asks `/head?patch`, which has the note.

**Test.** `TestAVersionThatAPollBringsHasItsPatch` in `internal/mirror`, which freezes the announcements. It failed every time.

**Cost.** One optional parameter. An older source ignores it.
