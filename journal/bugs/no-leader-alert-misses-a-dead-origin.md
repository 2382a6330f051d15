# `SlipwayNoLeader` misses a dead origin

State: fixed

**Found by** a model that followed the guides of 0.6.0 as a release engineer.

**How it showed.** With every origin node down, no critical alert fired in a real Prometheus.

**Cause.** `max(…) == 0` is empty when no node answers.

**Fix.** The alert fires on the absence of any node that names a leader.

**Test.** It was run in a real Prometheus, before and after. The Go tests have none to run it in.

**Cost.** Whoever scrapes only mirrors must leave out the origin's groups of alerts.
