# 27. A far follower replays an entry a second

State: fixed

**Found by** a model's stress test of 0.5.0.

**How it showed** A node 150 ms away missed 100 small publishes. `status` called it a follower at once. When the leader was killed, publishing stopped for 93 s.

**Cause** Each entry's tree was fetched alone, at a round trip a level.

**Fix** The committed entries that a follower lacks are fetched together: the newest tree, and then a level of all the others at a time. A member that hasn't reached
the commit index of 1.5 s ago is `catching up`, and `status` gives its version. The same steps now stop publishing for 2 s.

| Option | Verdict |
|---|---|
| Send a snapshot to any follower that is behind | The whole state for a few entries, and a threshold to choose. Not built. |
| Fetch for every pending entry together | A large entry would hold up the commit of a small one before it. Not built. |
| **Only committed entries, and one alone after a failure** | On a full disk, applying the first may be what makes room for the rest. |

**Test** `TestAFollowersRoundTripsDoNotGrowWithTheEntriesThatItMissed` counts from the node's start, handshakes included: 19 round trips for 10 entries, and 28 for 150. Without the fix, 10 take 68, and 150 are not done after 400.
`TestStatusShowsAProvenFollowerThatLags` was also seen to fail.

**Cost** Each entry's tree is still pinned with a sync of its own.
