# A far publisher on a slow uplink loses 2 to 4 s

State: only slow

**Found by** a model that measured [the cost of lanes](../far-uploads.md#what-it-costs).

**How it showed.** At 4 Mbit/s and 150 ms, 1 MB took 5.3 s where it had taken 3.7.

**Cause.** The publisher tries many connections, and gives them up only after they have crowded its link for 2 s.

**Fix.** None.

**Test.** `TestKnownLanesCostASlowUplinkNoTime`.
