# A power cut beside a full node stops publishing

State: open

**Found by** a model, by reading; another reproduced it on simulated nodes.

**How it showed.** One follower was full and behind. After all three restarted with no marks, nothing was published until the other two were vouched for, as `status` advised.

**Cause.** With no proven majority, the entries that prove the nodes need every voter, and the full one can't store what comes before them. So it counts as a dead node does.

**Fix.** Not built. An election in which every voter took part already shows that the leader has all that was committed. So the boots that voted in it could count as a majority for that term. That changes the restart rule and the simulator's check of quorums, where a mistake loses publishes, and it needs a second reader.

**Test.** `TestKnownAPowerCutBesideAFullNodeNeedsNoCommand`, which also checks that the vouches work.

**Cost.** None.
