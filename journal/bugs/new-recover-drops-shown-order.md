# `recover` drops the order that made the origin ask for it

State: fixed

**Found by** a model that was testing the fix which saves that note.

**How it showed** A node on a backup saw an order on a mirror, stopped giving files, and said to run `recover`. The mirror was down by then. `recover` exited 0, and the file was given again.

**Cause** The node saves the mirror's note, but `recover` didn't read it.

**Fix** It takes that note like a server's, unless a rotation has since dismissed it. At first it read only its own disk's, as a later tester found. It now asks each survivor too.

**Test** `TestARecoveryKeepsTheOrderThatStoppedTheOrigin` and `TestARecoveryKeepsAnOrderThatOnlyASurvivorWasShown`, seen to fail without the fix, and `TestARecoveryForgetsAnOrderThatARotationDismissed`.

**Cost** One more call between origin nodes, `/v1/peer/shown`. A survivor on 0.4.0 lacks it, and has no such note.

**For the changelog** Nothing: no release saved such a note.
