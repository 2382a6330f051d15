# An origin that is short of CPU keeps changing leaders

State: open

**Found by** a model, in [fault runs on a busy host](../failover.md#a-starved-origin).

**How it showed.** Each silence of 1.5 s cost an election, however many had proved needless.

**Cause.** The timeout [grows to 1.5 s](../quick-failover.md#the-timer) and no further, and a follower can't tell a starved leader from a dead one.

**Fix.** Not built. A timeout that grew after each needless election would also delay the next real failover, and far nodes have no time to spare within a publish's 5 s.

**Test.** `TestKnownStarvedNodesSettleOnALeader`

**Cost.** None.

## In 0.9.0

Backing off was weighed again, with the test's own pauses of 2.5 s. In 100 of them, over ten seeds of the simulator, another node was leading after 1.4 to 2.0 s.
A timeout long enough to spare that election would make each publish wait out the whole 2.5 s, and would slow a real failover as much. So it was not built.
It could gain only where the next leader is as starved as the last, which the simulator doesn't model, and which wasn't measured.
