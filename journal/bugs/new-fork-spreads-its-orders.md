# A node with another history spreads its takedown orders

State: fixed

**Found by** a model that was reading this round's fixes, and shown by a test. Ten runs with an empty founder had not shown it, since such a node answers no call from its former peers.

**How it showed** Two old disks were wrongly vouched for, and the third node came back with an order that they never had. It stopped as a fork, but both took its order.
Their own next order had the same serial, so they went on giving that file. The stopped node also went on announcing its roots and orders to mirrors.

**Cause** Orders are known by their serial, and since [bug 63](063-origin-node-serves-taken-down.md) a node takes them from any member, outside the log. And `/watch` and `/takedowns` never asked whether the node may answer.

**Fix** A node takes no orders from a member with another history. Before it takes newer ones from a member that the log isn't in touch with, it waits up to 5 s for the two logs to be compared.
A node that has stopped as a fork answers 503 to `/watch`, `/offers`, `/patches` and `/takedowns`, and names no orders in its headers.

What a fork tells mirrors and clients before it is found out is part of bugs [24](024-founder-starts-second-history.md) and [25](025-one-node-backup-reuses-numbers.md): it is signed with the right key, and nobody yet knows better.

**Test** `TestNodesTakeNoOrdersFromAnotherHistory` and `TestANodeWithAnotherHistoryTellsMirrorsAndClientsNothingOfIt`, seen to fail without the fix. `TestAFollowerThatNobodyCanCallTakesTakedowns` guards the other side.

**Cost** A node that others can't call takes an order 5 s later. `recover` counts a running fork as a server that doesn't answer.

**What failed, and wrong guesses** Taking orders only from members whose logs have been compared would hide them for good from a node behind a one-way firewall, which is the likelier fault.
So a fork that can be called for 5 s, and whose envelopes don't arrive, is still believed.

**For the changelog** An origin node that is found to have a history of its own no longer passes its versions or takedown orders to anyone.
