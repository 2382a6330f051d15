# One dead node and most mirrors stop publishing

State: fixed

**Found by** a model that tested the lease.

**How it showed.** From 30 s on, every publish exited 6.

**Cause.** It is [the lease's](../left-behind-lease.md) cost: the nodes can't tell this from a cut behind which the origin has been recovered.

**Fix.** None that keeps the lease. Revoke those mirrors, or remove the member.

**Test.** `TestKnownPublishingOutlastsAVoterAndMostMirrors`

**Cost.** One command.

## In 0.8.0

The lease [has gone](../recovery-watch.md). Publishing stops only if a voter dies with over nine tenths of ten or more mirrors. The test is now `TestPublishingOutlastsAVoterAndMostMirrors`.
