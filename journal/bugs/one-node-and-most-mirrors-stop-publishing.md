# One dead node and most mirrors stop publishing

State: open

**Found by** a model that tested the lease.

**How it showed.** From 30 s on, every publish exited 6.

**Cause.** It is [the lease's](../left-behind-lease.md) cost: the nodes can't tell this from a cut behind which the origin has been recovered.

**Fix.** None that keeps the lease. Revoke those mirrors, or remove the member.

**Test.** `TestKnownPublishingOutlastsAVoterAndMostMirrors`

**Cost.** One command.
