# A power cut beside a full node stops publishing

State: fixed

**Found by** a model, by reading; others reproduced it on simulated and real nodes.

**How it showed.** One follower was full and behind. After all three restarted with no marks, nothing was published until the other two were vouched for, as `status` advised.

**Cause.** With no proven majority, the entries that prove the nodes need every voter, and the full one can't store what comes before them. So it counts as a dead node does.

**Fix.** An election in which every voter took part already shows that the leader has all that was committed. A boot that voted in one, and holds an entry of its term, now takes its log for current 75 s later (`replica/unanimous.go`).
The wait is a vouch's, for the same reason: no majority has logged this boot. A node with anything against its disk doesn't do it, and none answers readers before it has applied that entry. No message changes, since a leader that isn't proven must have had every vote.

The first plan was to count those boots as a majority for that term. That would have added a third kind of quorum; this leaves quorums as they are.

It still takes a vouch if the full node can't write its log, and so can't vote, or if the leader was proven: a reboot of just one node beside a full one is like one beside a dead one.

**Test.** `TestAPowerCutBesideAFullNodeNeedsNoCommand`, which was an expected failure, and `TestAPowerCutBesideANodeThatCanStoreNothingNeedsNoCommand`. Three real nodes published after 77 s, and before the fix not in 120.
`TestRandomHistoriesOfPowerCutsBesideStuckNodes` passed 300 seeds on each size. It finds a loss if either condition, the vote or the entry, is taken out.

**Cost.** None.
