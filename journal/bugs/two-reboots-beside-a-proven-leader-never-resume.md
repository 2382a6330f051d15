# Two reboots beside a proven leader and a full node stop publishing

State: open (a vouch or room ends it)

**Found by** a model that restarted all nodes under load, and checked a record. 0.8.0 never resumed beside a full node.

**How it showed.** The full node and the other follower rebooted, and the leader kept its mark. In three runs of five nothing was published until the full one was given room, 105 s later. `status` named the vouch.

**Cause.** [An election by every voter](power-cut-beside-a-full-node.md) counts only under an unproven leader, since only that shows a follower that every voter took part. The other runs resumed because the lead moved.
It is the cause of [what remains of a second start](second-start-beside-a-full-node-never-resumes.md) too.

**Fix.** Not tried. A proven leader with no proven majority could stay out of elections until an unproven node has won one, but its log may be the longest, and then nobody else can. Or it could tell its voters that all had elected it, which is a new field and a new argument for safety.
Either changes the restart rule, with no time left for fault runs, to spare one command. The manual now says that the vouch may be needed.

**Test.** `TestKnownPublishingResumesBesideAFullNodeUnderALeaderThatKeptItsMark`, an expected failure.
