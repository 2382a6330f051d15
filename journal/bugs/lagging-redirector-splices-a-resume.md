# A redirector that is held at an old version splices a resume

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** Of two redirectors, one had a full disk and stayed at version 1. `curl -C -` resumed there a download that had begun on version 2 at the other, and exited 0 with a spliced image.

**Cause.** It searched only versions up to its own.

**Fix.** By a model. Once it has seen a newer version that it can't pin, a blind resume gets 503 and redirects end in `?no-resume`, until it moves on.

That leaves the seconds by which a sound redirector trails another, 10 or so while a version spreads. To refuse then would fail ordinary resumes after every publish.

**Test.** `TestARedirectorThatCannotFollowLetsNothingResume`, seen to fail without the fix. The tester's script passes. `TestKnownARedirectorRefusesAResumeWhileTheChangeIsSpreading` is expected to fail.

**Cost.** No file can be resumed blindly through a redirector that is stuck.

**Since 0.8.0** the redirector keeps no record of changes, and no URL has `?no-resume`. [Only write-once paths are resumed blindly](../immutable.md), and `TestARedirectorRefusesAResumeWhileTheChangeIsSpreading` replaces the tests above.
