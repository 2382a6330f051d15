# `recover` drops the order that made the origin ask for it

State: partly fixed (not if only another survivor was shown the order)

**Found by** a model that was testing the fix which saves that note.

**How it showed** A node on a backup saw an order on a mirror, stopped giving files, and said to run `recover`. The mirror was down by then. `recover` exited 0, and the file was given again.

**Cause** The node saves the mirror's note, but `recover` didn't read it.

**Fix** It takes that note like a server's, unless a rotation has since dismissed it.

**Test** `TestARecoveryKeepsTheOrderThatStoppedTheOrigin`, seen to fail without the fix, and `TestARecoveryForgetsAnOrderThatARotationDismissed`.

**What remains** `recover` reads only its own disk's note, as a later tester found. Asking the survivors for theirs hasn't been tried. `TestKnownARecoveryKeepsAnOrderThatOnlyASurvivorWasShown` is expected to fail.

**Cost** None.

**For the changelog** Nothing: no release saved such a note.
