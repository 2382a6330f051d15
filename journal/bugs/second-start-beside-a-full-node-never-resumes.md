# A second start beside a full node stops publishing for good

State: partly fixed (a node that is away until the others have begun to count still needs a vouch)

**Found by** a model that read [the new rule for restarted nodes](power-cut-beside-a-full-node.md). 0.8.0 never resumed beside a full node.

**How it showed.** One node was full, and all three had been stopped for over a minute. If a sound one was then restarted once more, or came back on an empty or copied disk, publishing didn't resume after the promised 75 s. With an empty disk no vouch was taken either.

**Cause.** There were two. A boot with anything against its disk got nothing from an election by every voter, and a second start finds that the log has moved past the lapsed mark.
And a restart of under 1.5 s didn't depose the leader, so the new boot had voted in no election. The case showed only the first, and the simulator then found the second in half of its seeds.

**Fix.** The exception is deleted. The rule's argument never rested on the disk: it must already hold for one that was rolled back unnoticed, and had the full node had room, the same election would have proven any disk. A forked or superseded node still doesn't count.
A leader that is waiting out the 75 s now stands again when a voter restarts.

**Test.** `TestAnElectionByAllCountsForANodeThatDoubtsItsDisk` stalled in every seed before. The random histories of power cuts now also have empty disks, and 150 of them for each size lost nothing. The case resumes after 75 or 76 s in each of its three forms.

**Cost.** One more election, while nothing can be published anyway.

**What remains.** Once the leader counts, a follower can't tell that its election took every voter. So one that returns only then waits for a vouch or for room, and on an empty disk for room. To tell it would take a new field between nodes, and a new argument for safety, which was not tried.
`TestKnownANodeThatMissesTheWaitAfterAnElectionByAllCounts` shows that.
