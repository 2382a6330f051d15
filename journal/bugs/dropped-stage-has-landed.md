# A drop succeeds though its stage has landed

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed.** When a landing and `stage drop` raced, both exited 0 in about one try of ten.

**Cause.** A stage that was gone was taken for a repeat of the drop.

**Fix.** From cluster version 5 the state keeps the last 1,000 landings. A drop names the first and last revision that its caller saw, and conflicts if any of those has landed. The checkpoint's endings were no use: they are by hashes that the caller lacks.

**Test.** `TestADropThatALandingHasOvertakenFails`.

**Cost.** Up to about 100 KB in a snapshot.
