# A power cut beside a full node stops publishing

State: fixed

**Found by** a model, by reading; another reproduced it on simulated nodes.

**How it showed.** One follower was full and behind. After all three restarted with no marks, nothing was published until the other two were vouched for, as `status` advised.

**Cause.** With no proven majority, the entries that prove the nodes need every voter, and the full one can't store what comes before them. So it counts as a dead node does.

**Fix.** See [the second attempt](#the-second-attempt). An election in which every voter took part already shows that the leader has all that was committed. So the boots that voted in it could count as a majority for that term.

**Test.** `TestAPowerCutBesideAFullNodeNeedsNoCommand`, with vouches and without, and `unanimous_test.go` in the simulator.

**Cost.** Publishing resumes 75 s after the election. A vouch after a reboot waits as long.

## An attempt that was undone

Commit a8e656b4 had a boot trust its log 75 s after it had voted in an election of every voter, and held an entry of that term. Three real nodes then published 77 s after the cut. In the simulator 600 histories of power cuts lost nothing.

But a model that tested it found a wrong answer, in two runs of three on real nodes. Such a node has every committed entry, but may not know that they are committed. So it gave no version until it had applied them, and it kept that rule only in memory.
On a rolled-back disk, a quick restart found a good mark, and `/latest` was below what the node had given before. The simulator doesn't check what a proven node shows its readers.

A stall that a vouch ends is the lesser harm, so the commit was reverted.

## The second attempt

The election now lets a boot count in quorums, and nothing more. It writes no mark and answers no reader. Such a majority commits the entries that name its boots, and those prove the nodes in the ordinary way.
So nothing has to outlast a restart: a node that crashes in between starts unproven. We had planned to keep the first attempt's index in the mark, which this makes needless.

The simulator now checks that no node shows its readers less than it has before. Each of these was removed in turn, and a test failed: the election's effect, the wait for an entry of its term, and the silence.

Reading the change again showed that such a leader would have begun its duties just before it was proven, and so skipped its first survey of the mirrors. It now waits.

The check also found [an older hole](fitting-mark-shows-one-version-less.md). It leaves out a node that returns to a machine where its mark is still good, which answers until a peer objects, as before.

A second reader asked whether a leader that won with a bare majority could later pass for unproven. It can't: a boot that stops being proven takes a new id, and a peer accepts no ended boot again.
The simulator now checks the term of every such election, which fails without the test of the leader's word.

With [three real nodes](../experiments/cases-0.9/power-cut-beside-a-full-node), a publish landed 79 s after the cut. On 0.8.0 it gave up after 100 s.

On new seeds, 600 histories of power cuts broke nothing, and nor did the other kinds of random history with `-seeds 600`.
`slipway-lab faults` is too short to reach the 75 s, so it checks only that nothing else has changed. Of its seeds 930101 to 930104 the last [stalled for another reason](clock-step-while-a-node-is-down-ends-its-mark.md).

With `--stages`, seeds 930202 and 930203 passed. In 930201 a mirror whose store had been wiped took 12 s to catch up, against a limit of 10, on an overloaded host.
Its log shows only a link that couldn't keep up. That was not traced further, and a second run of the seed didn't repeat it.

No node gets anything from the election if the leader was proven already. At first [nor did one that doubted its disk](second-start-beside-a-full-node-never-resumes.md).
