# A power cut beside a full node stops publishing

State: open

**Found by** a model, by reading; another reproduced it on simulated nodes.

**How it showed.** One follower was full and behind. After all three restarted with no marks, nothing was published until the other two were vouched for, as `status` advised.

**Cause.** With no proven majority, the entries that prove the nodes need every voter, and the full one can't store what comes before them. So it counts as a dead node does.

**Fix.** None stands; see the attempt below. An election in which every voter took part already shows that the leader has all that was committed. So the boots that voted in it could count as a majority for that term. That changes the restart rule and the simulator's check of quorums, where a mistake loses publishes, and it needs a second reader.

**Test.** `TestKnownAPowerCutBesideAFullNodeNeedsNoCommand`, which also checks that the vouches work.

**Cost.** None.

## An attempt that was undone

Commit a8e656b4 had a boot trust its log 75 s after it had voted in an election of every voter, and held an entry of that term. Three real nodes then published 77 s after the cut. In the simulator 600 histories of power cuts lost nothing.

But a model that tested it found a wrong answer, in two runs of three on real nodes. Such a node has every committed entry, but may not know that they are committed. So it gave no version until it had applied them, and it kept that rule only in memory.
On a rolled-back disk, a quick restart found a good mark, and `/latest` was below what the node had given before. The simulator doesn't check what a proven node shows its readers.

A stall that a vouch ends is the lesser harm, so the commit was reverted. Left to try: the same, with that index kept in the mark, and with that check in the simulator.
