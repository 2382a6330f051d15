# A frozen mirror makes `pin` miss a new folder

State: fixed

**Found by** a model that read from mirrors that were behind, with one paused.

**How it showed.** With one of two slow mirrors frozen, `pin --for urls --path release` exited 4 for a folder that had been published.

**Cause.** The second that a pin allows went on the frozen mirror, so no origin node was among its replies. It then didn't know that it had passed a version over, though its own separate question to the origin had been answered.

**Fix.** That answer now counts. And whenever the chosen version lacks a need, the origin is asked, also by a client with a floor, which never used to.

**Test.** `TestTheMirrorsVersionIsTakenOnlyIfItMeetsAllNeeds`.

**Cost.** A pin for a folder that doesn't exist waits up to 1 s for a silent origin before it fails.
