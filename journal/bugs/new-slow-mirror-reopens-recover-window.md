# One slow mirror hides a publish from `recover`

State: fixed

**Found by** a model's independent test in the last round.

**How it showed** A node that had been given up came back during [the last round of questions](new-recover-misses-publish-made-meanwhile.md), while a slow mirror was answering. It and a survivor acknowledged a publish, and `recover` exited 0 without that.

**Cause** The quorum was checked first, and the logs were read alongside the mirrors. Nothing was looked at after the slowest had answered.

**Fix** The order is now: all servers, the quorum, the logs. The logs are read once more after the survivors have been stopped. If one has grown by then, `recover` leaves the config alone, exits 6, and says to recover on that node.

**Test** `TestASlowMirrorHidesNoPublishFromARecovery` and `TestARecoveryFailsIfAPublishSlipsInBeforeTheFence`, seen to fail without the fix. The tester's script passes.

**Cost** Each survivor's log is copied four times in all.

**For the changelog** Nothing more than for the earlier fix.
