# A leader that is starved of CPU keeps the lead

State: fixed

**Found by** a model that ran 0.8.0 with 200 mirrors on real machines.

**How it showed.** The leader's host lost about 60% of its time for seven minutes. Publishes queued for up to 109 s while the followers were idle, and the leader logged nothing.

**Cause.** A leader gave way for its disk and its links, but not for its CPU.

**Fix.** Nodes [measure the share of time that their hosts give them](../starved-leader.md), and a starved leader hands the lead to one that isn't.

**Test.** `TestAStarvedLeaderHandsTheLeadToAFollowerThatIsNot` and `TestPublishersDoNotDrawTheLeadToAStarvedNode`, seen to fail without the fix. Two more beside them check that the lead doesn't flap.

**Cost.** 1% of a core at the leader while there are publishes, and a new call between nodes. A follower on 0.8.0 doesn't answer it, and isn't chosen.
