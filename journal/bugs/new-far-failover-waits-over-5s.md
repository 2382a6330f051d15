# Across regions, a publish waits 5.3 s when the leader goes dark

State: partly fixed (the limit is [still missed](#what-is-left) after most nodes have restarted, if a far follower has missed many files)

**Found by** `slipway-lab faults --far --farm 24 --seed 3`, on four cores.

**How it showed** The leader went dark 0.35 s into a burst, and the election took 2.9 s. Most of the burst was acknowledged after 3.9 s, and two publishes after 5.1 and 5.3 s. The limit is 5. Nothing was lost.

**Cause** That run's history was not kept. Its times, and the logs of a later run of seed 1 that waited 6.9 s, show three:

| | Cost | Fix | Test, seen to fail without it |
|---|---|---|---|
| A follower took an entry for word from the leader when the entry's fetch ended, and so refused votes for longer. | 1.4 s of the election | It counts when it arrives. | `TestAFetchThatEndsLateIsNoWordFromTheLeader` |
| Publishes held one of their key's eight places while they waited for the old leader's copy of their uploads. | 0.7 s for each eight | A small one gives up its place. | `TestPublishesWaitSideBySideForALostLeadersCopies` |
| The 2 s that a publisher [gives an absent member](../group-commit.md#a-silent-node) began only with a ticket from the new leader. | Up to 2 s | Each ticket says whom to ask if its issuer falls silent, so they pass during the election. | `TestTheWaitForASilentLeaderPassesDuringTheElection` |

The last was at first taken for the whole cause, since the times fitted. The next fault run showed the other two.

**Later** [Those that follow were traced, and most were mended](../failover.md). With `--afar`, seed 1 waited 5.4 s: 2 s for the election, and the rest to settle, begin and upload again from afar. Seed 3 has both passed and failed since, on four cores of a loaded machine,
as a far follower that had been cut off took 14 to 26 s to catch up with 3 s of retention. Looking beneath the nodes that it had been pushed cut a test's 300 requests to under 50, but did not end that.

With `--far --afar --stages --seed 5`, additions to stages waited 6 to 8 s over a failover, in two runs of two. The build before lanes failed that seed too, with one publish at 5.6 s, but none of its additions did.
A later run passed, with three additions of 6 to 7 s. Each was 2.2 to 2.5 s old when the leader was killed, and ended 3.4 to 5.0 s after that; the election took 0.5 s. The wait for the slower follower is an unlikely cause, since
[a dead one costs nothing](new-stalled-follower-holds-up-builders.md). Their uploads are no longer pushed, and so may have to be sent again from afar. That was not traced.

The slow catch-up was traced in one run of seed 3, with timings added to the log. The host took about half of the cores' time, and other tests shared them: 9.5 s of the 28 were hiccups.

| Step | Took |
|---|---|
| Entries, until the leader had compacted its log and sent a snapshot | About 10 s; the last fetch took 3.9 s, at 0.4 to 1.2 s for each level of a tree |
| 3.9 MB in 226 objects, for that snapshot's 87 versions | 8.3 s |
| Its oldest version had expired by then, and the 5 s for which objects linger had passed. The members and then the mirrors were asked in turn, three times. | 3.8 s |
| Until the leader sent a newer snapshot, which it does after 30 ticks in which nobody works on one | 5.9 s |
| That snapshot | 0.3 s |

So one slow fetch loses the race with a retention of 3 s, and losing it costs 10 s more. The 8.3 s fit a window of two requests of 42 kB a round trip. That is what the node's one pool would have after a time of tiny replies, and it doesn't grow while replies start 15 ms late.
That is a guess from the code. Not yet tried: an eager pool for `gatherLatest`, and having a follower report a failed snapshot at once.

With `--far --farm 24 --seed 830001` and no hiccups, 29 near publishers waited 5 to 7 s. The leader was cut off from its peers, but not from them, and nothing was acknowledged for 3 s after the election.
Two shorter runs of that seed, with every process's stacks sampled each second, did not repeat the 3 s of silence, but one waited 5.0 s. There the builders went through four steps in a row after the election, each seen in one sample:
finding the leader; waiting in `InterruptedUpload` for what only the old leader had, which takes at least 0.7 s; settling the request; and publishing again. In the third the follower was waiting for a push in `FetchEntries`, which can take 1 s.
Not yet tried: settling beside the wait for the old leader, and not waiting for a push that the leader won't make.

On seed 2 the judge's search for an order once gave up after a minute; the 517 acknowledged publishes there were numbered in real-time order.

**Also seen** `slipway-lab faults --stages --seed 6`, with the nodes side by side, decided no publish for 6.2 s. That was [the runner's mistake](../fault-runner.md#a-stall-with-nobody-publishing).

**Publishes that begin just after the leader falls silent** With `--far --farm 24 --seed 910033` on `ff595ed7`, 31 waited up to 6.3 s, with no hiccup meanwhile. The steps are from the logs, and from when readers first saw each version.

| Step | s |
|---|---|
| The followers notice the silence | 1.5 |
| The election | 0.9 |
| Until the new leader first answers `/head?fresh` | 1.5 |
| Tickets, uploads and commits | 1.0 to 1.6 |
| The rest of the 2 s for the silent node | 0.9 to 1.3 |

By the code, such a publisher has no ticket from the old leader, so it can't ask about a recovery during the election. And an absence counts as recent for only 3 s, which this failover outlasted.
Lengthening that would weaken the guard. The followers now say whom to ask. That and eight other causes were mended in [a second round](../failover.md#the-second-round).

## The catch-up with a list

With `--far --stages --seed 4411`, two of three nodes restarted and the third was down. The follower then took 2.0 s over six trees, a level at a time.
It now asks the leader which nodes are new, and fetches those together and then their files. `TestAFarFollowerThatIsNeededCatchesUpWithinAPublishsTime`, with 30 levels, took 6.3 s and was an expected failure. It now passes.
A first version listed up to 1,024 nodes for any number of trees, and made a catch-up of 150 entries take 26 round trips in place of 18. So the list is only for up to 24 trees, and fits in one round trip.

The next trace had publishers calling the new leader through a follower, since its port had been closed a moment before. That adds a hop to every call and rules out lanes. They now stop that once the leader answers (`TestALeaderThatIsBackIsNotCalledThroughAFollower`).

| Step, in that trace | s |
|---|---|
| From the nodes' start to a leader | 1.1 |
| Finding where the follower's log ends | 0.2 |
| The list, the nodes and the files, on cold connections | 1.3 |
| The first commit, and reading a clock | 0.3 |
| A landing among a dozen other publishes, with no lanes open yet, and through a follower | 2.3 |

| Each run's longest wait, s; those in bold failed | Before | With the list | With both |
|---|---|---|---|
| `--far --stages --seed 4411` | **5.5**, for the mirror below; 5.0 after the restart | **5.2** | 4.8, 4.4 |
| `--far --afar --stages --seed 910041` | 3.8 | 5.0 | 4.3 |

Three passes so near the limit don't show that it is always met.

**A frozen mirror** made one publish of that seed take 5.5 s with no fault at the origin. A tree with no record reads the head, and asks mirrors first. The others were behind or down.
In the next run the same read took 1.05 s for the root and 2.4 s for one node. The silent mirror stayed ahead of the origin for objects too.
Now a mirror that has been outwaited by a second for a root is asked last for the next 8 s, and a wave of requests follows at once when the last has failed, though an earlier one is still silent.
`TestAFrozenMirrorDelaysAReadOfWhatOnlyTheOriginHasOnce` took 3.5 to 5.1 s in eight runs, and now takes under 1.2. Leaving such a mirror out of the session was weighed: one lost packet would then send a whole download to the origin.

## What is left

[A later round](../far-failover.md#after-two-of-three-nodes-restart) traced seeds 4411 and 910041 again, and mended four more causes. `TestANewLeaderPushesWhatAFarFollowerThatItNeedsHasMissed` and three tests beside it were seen to fail without them.

No publish can commit until the follower has every entry before it, so the wait grows with what that has missed. `TestKnownAPublishWaitsUnderFiveSecondsForAFarFollowerThatMissedManyFiles` shows it with 14,400 files: about 6.5 s.

**Cost.** A node that is behind makes 64 handshakes with each of up to two others during an election. A far catch-up of over 2 MB spends a round trip on asking for a push, which a leader that has committed declines.

## An attempt in 0.9.0

A model traced the expected failure, on the simulated clock, in one run of each. The leader sends 256 kB of entries until the follower has answered, and the rest a round trip later. So the follower fetched in two rounds.
[The attempt](../experiments/far-failover/await-the-backlog.patch) had it wait up to 0.3 s for the rest of the committed entries.

| Step, s | As it is | With the wait |
|---|---|---|
| Until the first fetch begins | 1.0 | 1.4, of which 0.3 is a slower election |
| Fetching for 9 entries, and then for 27 | 2.3 and 2.3 | 3.6 for all |
| The first commit, and the publish | 0.8 | 0.7 |
| In all | 6.3 | 5.7 |

That still misses the limit. And the test doesn't slow the entries' own connection: on a real one they trickle in, and the wait would lose their overlap with the fetch. So it was not kept.

No change can meet the limit for every backlog. The next version must be whole on a majority, so this follower needs all that it has missed of the head, however much that is.
Left to try for the smaller ones: fetching for later entries beside the first, and compressing the entries.
