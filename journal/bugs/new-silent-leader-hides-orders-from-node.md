# A silent member keeps takedown orders from a restarted origin node

State: fixed

**Found by** a model's independent test of the fix for bug 63. 0.4.0 has it too.

**How it showed** An origin node was down during a takedown, and started while the leader was frozen. It gave the file by hash for all 40 s that it was
watched, though the third node was healthy and had the order.

**Cause** It asked the members for their orders in turn, within one timeout, and the silent one used all of that in every round. It also began to answer
readers after its first round, even if it had heard of an order that it failed to fetch.

**Fix** It asks all members at once, until one gives the serial that it needs. After a start it answers readers only once a round has left it with every order
that it heard of in that round.

**Test** `TestARestartedNodeTakesOrdersFromOneMemberWhileAnotherIsSilent`, seen to fail without the fix. The longer wait has no test of its own. The tester's
script and the case backlogged-follower-ignores-takedown pass.

**Cost** A node that lacks orders asks every member for them. One that has just started serves nothing while a member tells of orders that it can't fetch.

**What failed, and wrong guesses** A model suspected that a peer's orders under a retired key would now keep a starting node unavailable. They don't: a node that has the rotation
has a note with a higher serial (`TestAStartingNodeIsNotHeldUpByAPeersOrdersUnderARetiredKey`).

**For the changelog** An origin node that was down during a takedown, and started while another node was silent, went on giving the file by hash.
