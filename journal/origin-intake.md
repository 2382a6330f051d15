# Working on an upload while it arrives

**The problem.** On [real machines](real-machines.md) a 1 GB publish took 32 s to be acknowledged, and the fleet's target leaves about 12.
The [publish path](publish-path.md) did three things in turn: the upload, a copy to a follower with the check of each file's hash, and a sync.
A 20 GB piped import also failed when the lead moved, and nothing said why.

`experiments/publish-path/acknowledge.sh` gives three nodes 1.2 Gbit/s each way, and puts the publisher 10 ms away. The figures are from eight cores of a
VM shared with other work (load average 35 to 65), so small gaps mean nothing. The builds took turns.

| `acknowledge.sh BINARY /dev/shm small:5 routine:5 large:1` | 0.1.0 | Now |
|---|---|---|
| 1 GB, s (the link alone needs 6.7) | 14.8, 14.1, 14.9 | 8.9, 7.6, 7.9 |
| Routine, median, ms | 439, 462, 376 | 386, 382, 367 |
| Small, median, ms | 356, 361, 286 | 252, 247, 251 |

The real machines were twice as slow as 0.1.0 is here. A sync of the whole gigabyte on each node in turn may be the rest; the store now writes back as it goes.

## Forwarding

Forwarding lost before because the leader sent each follower a copy. Now it goes down the chain in parcels of a megabyte, and a follower is told of a parcel
only when the one before it holds that. No follower waits for another, so none has a reason to turn to the leader. Parcels are lists of IDs in the order that
already fetched trees. Pushing the bytes would save a round trip that the publisher's own hides, and would need a queue on every follower.

When the publish arrives, parcels not yet begun are dropped, and the tree's fetch takes over, since that can race past a slow follower.
The order names the new manifests, which come in one round trip instead of one for each level. Traced, a majority had the tree 22 ms after the leader built it for 1 GB,
and 5 ms after for 10 MB.

**What it costs.** Followers store uploads that may never land. An upload that filled the leader's disk would have filled theirs for an hour, so they
keep one only while the leader names it in its twice-a-second reply, and for 30 s more.

## Hashing ahead

With the copy hidden, the check of whole-file hashes was what remained: 750 ms for 1 GB and 65 ms for the index. The origin now remembers the state of SHA-256 after
each leaf of a chunk list, under a name for all the content up to there. That one table serves twice: an edited file is hashed only from its first new leaf, and a
publisher can foretell leaves so that they are hashed during the upload. The publish then walks the leaves and finds them done. A hint is never believed, only acted on.

- Guessing chunk lists from the uploaded bytes would need no new call, but a leaf doesn't say which file it is in, or where.
- A small publish to three nodes on loopback, medians of 15: 197 and 204 ms in 0.1.0, 183 and 138 with only the new publisher, **119 and 108** with both.
- The check still takes over half of the nodes' CPU in such a publish, mostly decoding chunks that haven't changed. A cache of plain chunks would save that for
  an index smaller than the cache. It was not built.
- A chunk before the first edit is no longer read at each publish, so rot in it waits for the scrub or a reader.

In an import of 200,000 files the origin's time after the uploads is now about a sixth of the whole, down from a third. Most of it is compressing and sealing manifests.
A goroutine for each 128 nodes instead of each node took that from 1.09 and 1.12 s to 0.82 and 0.75. The tree is also built while its changes arrive, which hides the 0.15 s that they took.

## Round trips

A publisher asked every node who leads, then called `begin`, and then opened its upload connections: seven round trips before the first answer to `missing`.
Now `begin` finds the leader, and six connections to each node are opened meanwhile, which leaves four or five. That costs 18 handshakes, so it waits 8 ms to see whether the origin is near.
Sending `publish` before the last upload is acknowledged would save one more, but the origin could then not tell late objects from lost ones.

## Why the lead moved

The real cause can't be known, as nothing was logged. Every loss of a leader now is, with its reason. We tried to make one:

| Links | What happened |
|---|---|
| 280 readers on the leader's 300 Mbit/s; queues of 20 or 500 ms | The lead stayed. But two routine publishes did not finish in a minute under Reno. |
| The same, with a queue of 2 s | The leader heard no quorum, and stepped down. |
| No readers; a 3 s queue beyond the sender, and Reno (`DOWN_ONLY=1 CC=reno QUEUE=3s RATE=400mbit`) | In 0.1.0 a follower lost the leader to silence, in both a 1 GB publish and an import. Now, in neither. |

Heartbeats have a connection of their own, but not a queue. A copy's lanes grew with the round trip that their own bytes inflated, up to 48 of 4 MB. Forwarding has at most
eight parcels in flight to a follower, and lanes now follow the lowest round trip. The other suspect is a log write that waits 10 s behind gigabytes of dirty pages. That was not
reproduced, as no slow disk was at hand; write-back now bounds them. The warnings were also written on the goroutine that sends heartbeats, and no longer are.

**A crowd of readers and a deep queue can still move the lead.** [A steady lead](steady-lead.md) has what was done about it.

## The slow third node

Two causes showed. A follower that waited 200 ms for its predecessor turned to the leader, and the two then shared one link. With the 3 s queue, an import of 1.85 GB had
the leader send 3.4 GB, and was on every node after 57 s; now 2.6 GB and 42 s. With short queues at 600 Mbit/s it was 40 s, and is 28. And a node that is behind when a version commits
shares its source's link with every mirror, a connection each, as the first row above shows. On the real machines 284 of them were being seeded. The third node now ends 1 to 3 s behind the second.

## A pipe and a new leader

Followers hold most of an upload, and a new leader fetches what it lacks from any peer before it answers `incomplete`. A pipe is lost only if the leader dies with bytes that it has not passed on,
or if it then sends nothing for 30 s, since the new leader keeps only what it is asked for.

**That fetch held publishes for 13 and 15 s** in the fault runner (seeds 14 and 4). Each had lost its leader mid-upload while a node was cut off, and the fetch gave that node the
usual 20 s of silence. No test of ours had a silent peer, and the change had been merged on those tests. It now waits no longer than sending the bytes again would take: 0.7 s, and 1 s more for each 100 MB.
Asking only the peers that are heard was tried first, and fails the very case that this is for, a leader deposed by a clogged link.

## Catching up under steady expiry

The fault runner also had a wiped node take 16 s to catch up. A snapshot is up to a second old, and the store had begun to free an expired version at once. With versions expiring several times a second, snapshot after
snapshot named one that was gone, and each failure cost 3 s. Keeping every expired tree a little longer would undo the gain in disk space, so nodes do that only while a peer is catching up.

## Removed nodes

`member remove` appends the node's name to the authority in `repo.toml`, as a PEM block of its own. A new setting would have been plainer, but 0.1.0 refuses unknown settings and reads only the first block.
A list of the current nodes instead would also void those that `recover` leaves behind, but an old `repo.toml` would then stop working whenever a newer node led. Nodes also check that the log goes to the
very node that it is meant for, since it holds the online key.

## A second reading

**Followers were never told which uploads to keep.** The leader's list had been put in the reply of a node that doesn't lead. So a follower dropped any upload that
paused for 30 s, and a pipe that paused could not outlive its leader. Nothing wrong could be committed, as the tree's fetch brings what is lacking. The leases had a test, and the reply had none.

**Each limit was for one upload, and uploads had none.** An abandoned one kept up to 10 MB of foretold leaves for an hour, and each could hash 16 files at once, whose buffers waited 10 s for chunks
that might never come. A leader now works on the 32 uploads that were last active, and hashes 32 files ahead in all. Refusing a 33rd upload would have let one publisher that keeps crashing shut out the others;
losing a head start costs only time. It also keeps the list for followers short.

These suspicions came to nothing:

| Suspicion | How it was tried |
|---|---|
| Repeated, reordered or falsely foretold leaves get a wrong SHA-256 past the check | Six orders of two leaves, each with every other's sum. A state is named by all the leaves before it, and only the origin's own hashing makes one. |
| A follower counts for an entry whose forwarded objects are unsynced | The power-cut test's files were too small to be forwarded, and now one is. The pin syncs every pack, whoever wrote it. |
| Followers keep abandoned uploads | With a retention of 1 s, where an upload may idle for 10 s, all three nodes had freed one after 31 s; 35 s if a follower restarted, and 32 s if the leader did. Too slow to keep as a test. |

Still unbounded, for the holder of a publisher's key: the bytes that it uploads in an hour, now on every node's disk; one small record for each request id that it opens in that time; and the number of its
`publish` calls at once, each with its own buffers and spool. One queue for all the checks would bound the buffers, but then a few huge files would hold up everyone's publishes. [A publisher's share](publishers-share.md) bounded these later.

If `member remove` succeeds but its reply never comes, a second run finds no such member, and `repo.toml` never voids the credential. Since then the origin reports the IDs that it has removed, and both
`member` commands first record whatever the files have missed. A note saved before the call would have helped only a second run on the same machine.

The package's tests mostly wait for elections, so they now run five at a time even on two cores. Under the race detector on a busy machine that took them from 118 s to 61 s.
Ten more runs, two at a time on two cores, had no failure.

## The stall that needed an operator

An unproven leader that has lost the only copy of an uncommitted entry's objects could drop the entry once every other voter has said that it lacks them. But the library can't shorten a leader's log, so the node would have to
rewrite its own file and boot again, on the word of a failed fetch. That is neither simple nor plainly safe, as [the audit](audit.md) found.
It was later [ended by changing the node's vote](restart-proofs.md#an-entry-whose-only-copy-is-lost), and not its log.
