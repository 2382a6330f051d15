# 63. A restarted mirror gives a taken-down file

State: fixed

**Found by** the project's own journal, and reproduced by a model.

**How it showed** On a link with a round trip of 600 ms, it gave the file from 0.6 s after its start until the order arrived.

**Cause** Readers waited 600 ms at most, and only for the first source, which might be a dead or ignorant relay.

**Fix** At its start a mirror asks every origin node for orders, and its peers if none answers. Readers of versions wait for that, for up to 5 s. Requests for
objects, lookups and patches wait too, also on an origin node.

**Test** `TestARestartedMirrorWaitsForADistantOriginsOrders`, `TestARestartedMirrorGivesNoObjectBeforeItHasAskedForOrders` and
`TestARestartedNodeGivesNoObjectBeforeItHasAskedForOrders`, seen to fail without the fix. `TestARestartedMirrorServesThoughTheOriginIsSilent` holds the bound.
The case passes.

**Cost** After a start, readers and peers wait 5 s if the origin is silent, in place of 0.6 s. One more request to each origin node.

**For the changelog** A mirror that was down during a takedown could give the file for a moment after it started.
