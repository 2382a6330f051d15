# Apt update hangs on a dead source

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed** With apt 2.6 and its defaults, when one repository's servers are down and another Slipway source is flat or has no InRelease, `apt-get update` hangs for ever holding the lists lock, in place of warning and going on.

**Cause** internal/distro/setup/hook/apt.go, Run.Apt declares Single-Instance, so all sources share one of apt's queues, and aptMethod.answer gives the dead one Transient-Failure. apt puts that request off for a retry, and a request that joins the idle queue meanwhile is never started, and blocks it.

**Fix** By a model. `setup` turns off apt's pause between retries, for all sources.

**Test** `TestAptsUpdateEndsWhileItRetriesADeadSource`, seen to fail on 0.6.0.
