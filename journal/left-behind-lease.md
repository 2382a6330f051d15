# A lease against nodes that were left behind

This was the design of 0.7.0. [The recovery's watch](recovery-watch.md) has replaced the lease and the tars.

Two nodes of three are cut off with a publisher, and the admin recovers the third. Until 0.7.0 the two went on acknowledging for as long as the cut lasted, and all of that was lost.

## Options

| Option | Verdict |
|---|---|
| Publishers wait longer for the absent member | A paused node accepts connections for ever, so any limit fails one of the two. |
| Stop whenever a voter is absent | Breaks the promise that a minority may fail. |
| A lease from mirrors, while a voter is absent | Chosen. |
| The same, and `recover` waits the lease out | Gains nothing: what the old nodes acknowledge during that wait is lost just the same. |
| Count a refused connection as an answer | Would ride out dead mirrors, but a firewall that rejects looks the same. |

## The rule

See `origin/fence/witnesses.go`. Half of up to 16 mirrors must have answered within 30 s. If they are on the admin's side, the old nodes stop 30 s after the cut, which is usually long before anyone recovers.
If both sides reach them, `recover` takes the versions from them, and they then fence the old nodes.

The witnesses can't be the current list, since a leader that is cut off soon lists nobody. They change only at a renewal, and are saved, so a restart gives no new lease.
`member remove` is the admin's word to go on, so there is no new command.

## What remains

- No listed mirror. A run in which the third node is dead and one in which it was recovered bring the two the same messages, and in the first they must publish. Only a witness can differ.
- Half of the mirrors are on the old nodes' side. `recover` then has to be told to go on without them.
- All voters are cut off together, and the origin is recovered from a backup. A lease for that would stop publishing in every outage of the fleet.

## Cost

With a voter and most mirrors down for 30 s, publishing stops until one is back or the voter is removed.
Revoking the dead mirrors does too. `TestKnownPublishingOutlastsAVoterAndMostMirrors` shows this as an expected failure.

A model that tested the first version found that a mirror which had only moved, or been revoked, also stopped publishing, since witnesses were URLs. They are now names, and one that is revoked or has stopped cleanly is left out (`TestAMirrorThatIsAccountedForIsNoSignOfACut`). Only the leader hears of a clean stop, so followers [take its lease](bugs/replaced-mirror-stops-the-next-leader.md).

## A second reading

A model that wrote none of this checked it against the code and both cases, and ran nothing.

**The argument holds for a whole cut** (`left-behind-nodes-lose-a-publish`). Nothing that the two nodes or their publisher receive tells a recovery from a death, so they must acknowledge.
Nor can `recover` refuse, since to it they look dead. But that shows only that the acknowledgement can't be prevented. The publish is still on two disks when the cut heals.

**It doesn't cover the slow link** (`slow-link-to-recovered-node-loses-a-publish`). There the messages differ: the recovered node's answer is due after 3 s, the publisher gives up after 2, and a publish may take 5.
Some slower link beats any limit, but this one is within reach.

Left to try:

1. Give an absent member that took the connection about 4 s, in `control/inquiry.go`. That should pass the slow case. Each publish beside a paused node would take 2 s longer, and the waits before and after it must share one budget to stay within 5 s.
2. Save what the old nodes acknowledged. A fenced node now advises an empty folder, which destroys the origin's only copies. It should name the versions that the recovery lacks, and write their changes out, as `recover` does after a fork. That doesn't keep the promise, but the loss could be seen and mended.
3. Have `recover`, when it gives up a majority and knows of no listed mirror, say that no lease will stop those nodes. This is only a warning. One mirror at a third site already serves as a witness.

So both bugs stay open, with a fix left to try for the slow link and a repair for the cut. With mirrors too, what is acknowledged in a cut's first 30 s can be lost, which belongs under "What remains".

## The two fixes

A model then built the first two.

**The slow link.**

| Option | Verdict |
|---|---|
| Wait 4 s before sending | The commit comes on top, and with far nodes that passes 5 s. |
| 4 s from when the question is asked | After a failover that is 1.5 s late, which makes 5.5. |
| Send after 2 s, and hold the reply until 4 s after the call began | Chosen. The election, the upload and the commit all fall within those 4 s. |

The price is that old nodes which hear between 2 and 4 s serve, for that moment, a version that is never acknowledged.

**Saving the versions.** A fenced node compares its roots with the recovered node's; [the key list alone was not enough](bugs/left-behind-node-misses-what-the-recovery-lacks.md). Then `fence/rescue.go` writes the difference to its folder, in the format of a fork.
Until that is done, or if it fails, the node's refusal says to keep the folder. `TestANodeThatWasLeftBehindSavesTheVersionsThatTheRecoveryLacks` shows it.

| Option | Verdict |
|---|---|
| The recovered origin takes those changes by itself | It would have to believe a retired key, which may be why it was recovered, and would undo `--up-to`. |
| A command that does the saving | Nobody runs it who doesn't know of the loss. |
| The node saves and says so | Chosen. |

The whole cut with no mirror still loses the publish until someone publishes the tar. A node saves only what it has applied, so the last publish of a leader that died at once may be in no tar.
