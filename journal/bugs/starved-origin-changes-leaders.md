# An origin that is short of CPU keeps changing leaders

State: open

**Found by** a model, in [fault runs on a busy host](../failover.md#a-starved-origin).

**How it showed.** Each silence of 1.5 s cost an election, however many had proved needless.

**Cause.** The timeout [grows to 1.5 s](../quick-failover.md#the-timer) and no further, and a follower can't tell a starved leader from a dead one.

**Fix.** Not built. A timeout that grew after each needless election would also delay the next real failover, and far nodes have no time to spare within a publish's 5 s.

**Test.** `TestKnownStarvedNodesSettleOnALeader`

**Cost.** None.
