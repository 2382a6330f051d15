# A pip job that ends with a new project keeps failing

State: open; 0.8.0 passes

**Found by** a model that read the fixes for [a new project](new-python-project-is-not-found-at-the-redirector.md), just before the release.

**How it showed.** A job ran `pip download app`, and at once `pip download plugin`, with no proxy. After a version that changed `app` and added the project, the job failed twice, 4 s apart, and then succeeded.

**Cause.** The first pip is a command behind, since the last run's round had a gap in it. The new project's page follows no 3 s of silence, so it begins no command.

**What was weighed.** The second pip's new connection could count with no silence. That would move commands under way at a shared address, and a pip whose connection was closed. It wasn't built, for lack of time to test it.

**Test.** `TestKnownAJobThatEndsWithANewProjectFindsIt` is expected to fail.
