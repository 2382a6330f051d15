# A peer on an empty disk keeps a starting node from asking its mirrors

State: fixed for a node that starts (one that is cut off while it runs goes on serving)

**Found by** a model's independent test of the fix for [new-lone-node-serves-taken-down](new-lone-node-serves-taken-down.md). 0.4.0 gives the file too.

**How it showed** A node missed a takedown. It started while one peer was down and the other on an empty disk, and gave the file, though its mirror had the order.

**Cause** Every voter that answered counted towards the majority that makes it needless to ask the mirrors, proven or not.

**Fix** Only proven voters count. A node that reaches no proven majority also asks the mirrors again every 30 s, and stops giving files, by path or by hash, once one shows an order that it lacks.

**What remains** A node that reaches neither a member nor a mirror with the order serves what it has. No fix is possible, because it sees the same in these two cases:

| What happened while it was stopped | It must |
|---|---|
| The other nodes died, and nothing was taken down | Serve. Only the origin keeps every version, so its copy may be the last of one that is within its 48 hours. |
| A file was taken down, and the node is now cut off | Refuse that file. |

Its disk is the same in both, and no message arrives in either. It doesn't know which file to refuse, so it could only refuse all, in both cases. A lease that expires comes to the same.
The other way out is for `takedown` to fail while any node is down, which would leave the file on every server. Instead the command names the node as not having complied.
`TestANodeThatStartsAloneServesIfItHasMissedNoOrder` holds it to the first row. `TestKnownANodeThatIsCutOffWhileItRunsGivesNoTakenDownFile` shows the second, and is expected to fail.

**Test** `TestAPeerOnAnEmptyDiskIsNoSignThatNothingWasTakenDown` and `TestALoneNodeHeedsAnOrderThatAMirrorShowsLater`, both seen to fail without their fix. The tester's script passes.

**Cost** A node with no majority, or a sole voter, makes up to 16 small requests every 30 s. Whoever has stolen the online key, and can feed a listed mirror, can stop such a node while it runs, until `rotate`.

**What failed, and wrong guesses** The first fix asked only at a start, so that a mirror's word could not stop a running node. But a root shown by a mirror already stops publishing, and the same thief could wait for a restart.

**For the changelog** An origin node that missed a takedown, and can reach no other node, stops giving files once a mirror shows it the order.

## In 0.6.0

The first row of that table was a choice: after a reboot the same node already gave 503 for everything.

**Fix** A node that starts gives no file, by path or by hash, until a quorum, a proven voter or a mirror has told it of the orders. A proven sole voter can have missed none. A mirror that missed the order too still counts.

**Test** `TestANodeThatReachesNobodyGivesNoTakenDownFile`, seen to fail without the fix.

**Cost** A node that restarts with every peer and mirror down serves nothing.
