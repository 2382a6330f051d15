# Sites that name each other flood their source with watermarks

State: fixed

**Found by** a model that read the changes to mirrors. No release has it: [carrying watermarks to the origin](../rebooted-mirrors.md#the-origin-behind-every-source) caused it.

**How it showed.** Eight mirrors had each other and a gateway as sources. Five publishes opened 97,000 connections, and filled every core.

**Cause.** Each passed a report on to all its sources. We had bounded the hops, and reckoned with two sources each; with eight, four hops make thousands.

**Fix.** A report has a random number, and no server passes one on twice. So it costs one request for each source of each mirror on the way.

**Test.** `TestAWatermarkIsNotCarriedInCircles` in `internal/mirror` allowed a round for each hop, and now allows one.
