# A slow link to the recovered node loses a publish

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** Over a link with a round trip of 1.5 s, the news of the recovery was due after 3 s. The publisher gave up after 2, and believed the old nodes.

**Cause.** One limit served both for the wait before a change is sent and for the wait before it is believed, so it had to leave room for the commit.

**Fix.** The question to an absent member that takes the connection stays open until 4 s after the call began. The change is sent after 2 s as before, and its reply is held. See [the lease](../left-behind-lease.md#the-two-fixes). We had first argued, wrongly, that no fix exists. A round trip of over 2 s still beats it.

**Test.** `TestARecoveredOriginOnASlowLinkHasAllTheTimeThatAPublishCanSpare`, and the case.

**Cost.** A change takes 4 s, not 2, beside a node that is paused. One that is dead or cut off costs no more than before.
