# An addition to a stage waits for far or slow followers

State: fixed

**Found by** a model that traced `slipway-lab faults --far` on a quiet host.

**How it showed.** Additions took 5.1 to 5.4 s over a failover, of which 1 to 1.6 s was the wait for followers.

**Cause.** Stages' batches never took the open lanes. And a follower that was slow, but never stalled, was given at least 10 s.

**Fix.** Whole batches take the lanes while under 16 wait. A slower follower gets at least 3 s. Acknowledging at a majority was not chosen, since the next failover would then wait for all that the slower one lacks.

**Test.** `TestALoneBuildersUploadTakesIdleLanes` and `TestASlowFollowerThatNeverStallsHoldsNoBuilderForFiveSeconds`, seen to fail without the fix.

**Cost.** A fix may wait on the lanes behind 16 MB of a stage, and a slow follower may fall further behind. Neither was measured.

**A far builder's own upload** had few connections, since builders were given no lanes. One builder a second now gets 48, from an allowance apart from the fixes'. What comes over them fills whole batches for the followers.
`TestOnlyAFarPublisherUploadsOverLanes` and `TestAFarmOfBuildersLeavesAFixItsLanes` fail without that. It costs a leader up to 48 handshakes a second, and a far builder on a slow uplink [what it costs a publisher](far-publisher-on-a-slow-uplink-loses-time.md).
