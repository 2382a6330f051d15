# 102. `status` shows a stuck origin node as sound

State: fixed

**Found by** models' independent tests of 0.4.0, beside bugs 63, 73 and 75 to 77.

**How it showed** A node that was full, hung or stuck on an entry was a plain `leader` or `follower`, and no problem was printed.

**Cause** The command printed only the leader's problems. A member was healthy if it was proven. No node reported its disk's health.

**Fix** `status` prints every node's problems. A member that can't fetch the leader's objects is `catching up`. A hung, failing or slow store is one of its
node's problems. Each member's `version`, which was documented and never filled, now is.

**Test** `TestStatusShowsAStuckFollower` and `TestAnIdleLeaderWhoseDiskFailsGivesWayAndSaysSo`, seen to fail without the fix. The stand-in node of
`TestStatusNamesAFollowerWhoseLinkIsFull` now lists its problem, as a real one does.

**Cost** None. A follower that answers over 200 ms after the leader is still not waited for.

**For the changelog** `slipway status` now prints the problems of every origin node, and shows a stuck follower as `catching up`.
