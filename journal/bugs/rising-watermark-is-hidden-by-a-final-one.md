# After a burst, peers that were cut off vouch for a restored disk

State: fixed

**Found by** a model, by reading. It was shown on the simulated clock, and not on the real programs.

**How it showed.** In a burst the origin's nodes were told that a mirror's watermark was rising, which let `/latest` go on without the peers. The peers last heard of version 18, and `/latest` reached 21. The witnesses then vouched for a disk with version 18.

**Cause.** The mirror went by the highest answer. The peers' final 18 was higher than the number from which the nodes had it rising, so it hid that.

**Fix.** A rising watermark at any witness vouches for nothing. Since that would have cost a 503 after any reboot in a burst, the nodes are now [told so only while the peers fail](../witnesses-in-a-burst.md#the-requests).

**Test.** `TestPeersThatMissedTheEndOfABurstVouchForNoBackup`, seen to fail without the fix.

**Cost.** A mirror that loses power in a burst, within 5 s of a time when its peers didn't answer, withholds `/latest` until it has caught up.
