# A publish whose leader pauses waits 5.5 s

State: fixed

**Found by** a model that traced `slipway-lab faults --far` on a quiet host.

**How it showed.** In seed 7301 a publish had its reply 4.1 s after the pause, and held it until 5.7 s.

**Cause.** The [4 s for a member on a slow link](../left-behind-lease.md#the-two-fixes) ran from when the publisher asked the other nodes, which is 1.5 s into the silence. It was in no release.

**Fix.** A publisher asks its leader about recoveries once a keep-alive is overdue, after 0.5 s. The ticket has the key list's number for that. Counting the 4 s from the call's start would have been simpler, but would have left the member only 2.5.

**Test.** `TestAPublishWhoseLeaderPausesAsksItWhileItWaits`, seen to fail without the fix. It also checks that the 4 s are waited. An upload over lanes asks too, and has no test.

**Cost.** One small request to a leader that is 0.5 s late, and two a second during an upload over lanes.
