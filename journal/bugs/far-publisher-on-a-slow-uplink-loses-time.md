# A far publisher on a slow uplink loses 2 to 4 s

State: partly fixed (a publisher with no measure of its link still loses that time)

**Found by** a model that measured [the cost of lanes](../far-uploads.md#what-it-costs).

**How it showed.** At 4 Mbit/s and 150 ms, 1 MB took 5.3 s where it had taken 3.7.

**Cause.** The publisher tries many connections, and gives them up only after they have crowded its link for 2 s.

**Fix.** The state folder already had the rate of the last upload of 1 MiB or more, if that was slow. For a day it now sets the lanes: as many as fill the link for 0.7 s, which is 8 at 1 Mbit/s and 29 at 4.

**What is left** is the first such upload, and every one of a job that keeps no state. Nothing tells a publisher its link's rate before it has sent something. These were weighed, and not built:

| Option | Why not |
|---|---|
| A first wave of 16 handshakes, and the rest if those come back together | Every far upload on a fast link would lose most of a round trip, and after a failover that is on the fleet's path. |
| Giving up as soon as handshakes are late | A leader that is short of CPU looks the same, and a lossy path then takes seconds without lanes. |
| The spread of the TCP handshakes | It is 14 ms at 4 Mbit/s, and a shaper's burst hides it. |

**Test.** `TestLanesCostAnUplinkThatIsKnownToBeSlowNoTime`, seen to fail without the fix. `TestKnownLanesCostASlowUplinkNoTime` shows what is left.

**Cost.** After an upload that was slow for another reason, such as an election, the next far one has fewer lanes.
