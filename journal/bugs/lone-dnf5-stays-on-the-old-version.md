# A lone dnf 5 stays on the old version

State: fixed

**Found by** a model that compared the redirector with what the real tools send.

**How it showed.** After 4 s of silence, with a new version on offer, `dnf5 --refresh` exited 0 with the one before.

**Cause.** Its requests arrive in any order. One that began with the last command's last repository was taken for a retry.

**Fix.** By a model. A request for a changed entry point is [held](../visits.md) until the others come, in any order, and the visit then moves.

**Test.** The model's life "polls", in which 0.8.0 leaves 6% of dnf 5's commands stale. `TestRequestsThatComeAtOnceMoveAVisitAtAnyRedirectors` has it across two redirectors.

**Cost.** dnf 5 asks for three at a time. If more than three have changed, it is stale until the same round has come twice.
