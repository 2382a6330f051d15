# A refused large publish fills the followers

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** Six bytes from another key exited 6 meanwhile.

**Cause.** The fetch of its tree brought all that its batches had been refused.

**Fix.** A follower refuses the tree of an upload that passed the quota, until it has more room. Charging that fetch as it ran was tried first, and failed: each retry still stored over a megabyte, and the retries filled the disk.

**Test.** `TestAPublishThatFitsOnlyOnTheLeaderLeavesTheFollowersRoom`

**Cost.** A publish must fit its share on a majority, and not just on the leader.

## With slow followers

The case later failed once on a busy machine, and a model traced it. The leader drops a slow follower's backlog of batches in favour of the tree. No batch had then been refused, so the tree's fetch still filled the disk.
That fetch is now charged too, up to the upload's size, and its first refusal is remembered, so retries store nothing. `TestAPublishThatFitsOnlyOnTheLeaderLeavesSlowFollowersRoom` was seen to fail without it. A leader on 0.6.0 gives no size, and its trees go uncharged.
