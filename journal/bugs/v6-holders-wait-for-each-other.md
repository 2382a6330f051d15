# Two relays could wait for each other after a change of plan

State: fixed

**Seen:** by reading, while tracing a simulated first copy in which a region stood still for 20 s. That stall proved to be the [ration's](../who-feeds-whom.md#a-cold-fleet). This was never released.

**Cause:** a relay compared its place with the asker's only when the request arrived. If either then moved past the other, a request the other way was parked too, and both waited out their 20 s.

**Fix:** a relay that moves down ends those waits, and a mirror that moves up makes its parked requests again. See `TestARelayThatMovesDownStopsWaiting` and `TestAMirrorThatMovesUpAsksAgainForWhatIsParked`.
