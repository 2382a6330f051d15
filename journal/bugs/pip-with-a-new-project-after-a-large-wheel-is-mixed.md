# pip with a new project after a large wheel is mixed

State: fixed, and in no release

**Found by** a model that read [the fix for uv](uv-stays-stale-at-the-redirector.md). It was a regression from 0.8.0.

**How it showed.** In a stale visit, `pip download app plugin` exited 0 with the old `app` and the new `lib`. `plugin` was a new project.

**Cause.** A page that only the newest version has moved the visit after 3 s of silence, which was here the download of `app`'s wheel.

**Fix.** By a model. It must also be the first request of a direct connection, and follow no source package. Or it must repeat the last request, at which a command has then failed.

**Test.** `TestANewProjectAfterALargeWheelMovesNoCommand`, seen to fail without the fix, and the case.

**Cost.** That command fails to find the project. Behind a proxy so does the first that asks for it alone, within two minutes of one whose projects have changed.
