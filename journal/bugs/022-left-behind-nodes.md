# 22. Nodes that `recover` left behind go on acknowledging

State: partly fixed

**Found by** the project's own journal or manual, and reproduced by a model on 0.4.0.

**How it showed** Publishers with a 300 ms round trip to the recovered origin lost every publish to the old nodes. An old node's credential also stayed good
until the first `member add`.

**Cause** A publisher took half a second of silence for "no recovery". `recover` rewrote only the node's config.

**Fix** A publisher waits 2 s, as it does for a leader's first reply. `recover` voids the old credentials in a `repo.toml` beside its config, and `grant resume`
does so in the admin's. It fences every origin node that any server names, and goes on without one only when told to.

**What remains** Take two of three nodes and a publisher with the old `repo.toml`, and cut them off from everything else. In one run the third node is simply
dead, and the brief requires them to go on publishing. In another it has been recovered. They receive the same messages in both, so they do the same in both. No
timeout helps, since a cut can outlast any. A lease from outside would end this, but then a majority could not publish without its grantor. Only the operator
can know that those nodes will stay down, and `--without` is that word.

**Test** `TestARecoveredOriginIsHeardOverADistantLink`, `TestRecoveryVoidsTheOtherNodesAtOnce`. Seen to fail with the fix taken out. The cases
far-publisher-misses-recovery and left-behind-credential-not-void pass. `TestNodesLeftBehindAcknowledgeNothingThoughNobodyCanTellThem` shows the rest, as an
expected failure.

**Cost** While a member or a mirror that is asked is silent, as opposed to refusing connections, a small publish takes up to 2 s, where it took 0.5 s. For the
first 3 s of an absence the wait stays at 0.5 s, so that it doesn't add to an election.

**For the changelog** Publishers on distant links now hear of a recovery, and `recover` voids the old nodes at once. Hand out the new `repo.toml`, and make sure
that nodes which you give up stay stopped.

## In 0.7.0

A [lease from the mirrors](../left-behind-lease.md) now stops such nodes, if there are mirrors.
A publisher that hears of the recovery after 2 to 4 s exits 8, but the old nodes have served its version meanwhile. `TestKnownNodesThatHearLateOfARecoveryServeNoFailedPublish` shows that.

## In 0.8.0

`recover` [now pays](../recovery-watch.md) in place of the publishers, and what old nodes still acknowledge comes back as a stage (`TestWhatOldNodesAcknowledgedReturnsOnceAsASuspendedStage`).
A publish beside a silent node waits only if no mirror is a witness (`TestOnlyAChangeThatCouldComeBackSkipsTheWaitForASilentNode`).
The three expected failures that name this page show the limit: nodes that nobody can tell still acknowledge, and serve, a version that then waits in a stage.
