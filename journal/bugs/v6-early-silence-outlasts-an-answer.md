# A server that was silent, and has answered since, is given no time

State: fixed

**Found by** a model that compared the code with [its argument](../failover.md#the-wait-passes-during-the-election), before it was released. Only a test has shown it.

**How it showed** During an election a member let a publisher's first question time out, and answered the second. It was then recovered. The ticket came within 4 s of the first question, so the publisher didn't wait for the member, and believed the nodes that were left behind.
That leaves under 2 s for the member to learn of the recovery, which a mirror could do more easily.

**Cause** The ticket's inquiry looked only at the oldest early one.

**Fix** A silence counts only if the server has neither answered nor refused since it began.

**Test** `TestAServerThatAnswersAfterItsSilenceGetsItsFullTimeAgain`, seen to fail without the fix.
