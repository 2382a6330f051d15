# A mount waits a second for each taken-down file beside a frozen server

State: fixed, and in no release

**Found by** a model that read what had changed since 0.8.0. It was a regression from asking for a lift before each refusal.

**How it showed.** With one of two mirrors frozen, `ls -l` of 20 taken-down names took 20 s, every time.

**Cause.** Each refusal asked the servers for newer orders, and gave the silent one its whole grace after the others had denied.

**Fix.** By a model. For 10 s after such a wait, one server's denial is enough. The listing now takes 1 s.

**Test.** `TestASilentServerHoldsUpOnlyOneRefusalOfMany`, seen to fail without the fix, and the case.

**Cost.** In those 10 s a server that is behind can hide a lift. Each refusal still takes a round trip, and a second if no server answers at all.

**What was weighed.** Not asking at all for a while would miss a lift that a sound server knows of.
