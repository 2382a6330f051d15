# `revert --of-id` undoes others' changes after a recovery

State: fixed

**Found by** a model that read the origin's core.

**How it showed.** Two publishes lost their numbers in a recovery. One's `--of-id` reverted the recovery's version, which had both.

**Cause.** A renumbered request is answered with the recovery's version, and counts as having made it.

**Fix.** `--of-id` exits 4 for a recovery's version. A publish that prints that number notes it as somebody else's, so `revert N` needs `--allow-undo`. This goes by the number, and so covers the recoveries of earlier releases.

**Test.** `TestAnIDThatARecoveryRenumberedIsNotReverted`. The case failed before, and passes.

**Cost.** Such a change must be undone by hand.
