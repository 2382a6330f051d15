# Should a publisher send to every node at once?

The commit is part of every lag, and with nodes in three regions 10 MB missed [six targets](quick-failover.md). The plan was for publishers to send to every node, encrypted until the leader is confirmed.
We counted round trips first. Most of the time was in steps that waited for each other, so those were shortened, and then sending to every node was built on top and compared. It lost.

    slipway-lab farm --congestion reno --loss-percent 0.3 small routine leader-lost kill-leader freeze-leader restart-two

## The floor

The publisher is beside the leader. The near follower is 80 ms away and the far one 150, and they are 120 apart.
A cold connection carried 12, 24, 36 and then 48 kB in successive round trips. So 10 MB takes four over 96 lanes and two over 288, and a lost piece adds 1.25.

| Path | Steps, in seconds | Floor |
|---|---|---|
| Small | A follower's handshake 0.16, the log 0.08, the processes 0.025 | 0.27 |
| 10 MB | Handshake 0.16, upload 0.05, 3.25 round trips to the near follower with the entry beside the last | 0.5 |
| Near node dead | The far node's handshake 0.30, `missing` 0.08, lanes' handshakes 0.08, upload 0.42, the end of the relay 0.3 | 1.2 |
| Leader killed | The kill, at up to 0.5; the election 0.45; `missing` 0.13; what is left to upload and relay, up to 0.8 | 1.6 |
| Frozen | The same, and 0.5 to notice | 2.1 |

So the targets of 0.25 and 1.0 are below this design's floor. The first needs the leader confirmed in one round trip, and [endorsements that the leader passes on](bugs/new-endorsement-needs-no-address.md) let removed nodes pass for the origin.

## Results

Old and new ran alternately, three times each, with 19 farms side by side on 32 cores, of which they used 18. Each strike fell at random in the first or second half of a publish's usual time, and a few just after its end.
Every acknowledgement was checked, and no command had to be run again.

| Seconds: median; worst | Before | Now | Also to every node, from the start | Also to every node, once the leader is lost | Target for the worst |
|---|---|---|---|---|---|
| No fault, after a rest (the farms' medians) | 0.75 to 1.03; 1.78 | 0.54 to 0.73; 1.84 | 0.66 to 0.86; 1.81 | 0.55 to 0.67; 0.97 | 0.55, **missed** |
| No fault, back to back (the runs' medians) | 0.80 to 1.00; 1.61 | 0.64 to 0.78; 1.03 | 0.69 to 0.72; 1.06 | 0.63 to 0.64; 0.85 | |
| 20 kB | 0.30 to 0.37; 0.43 | 0.29 to 0.34; 0.39 | | | 0.25, **missed** |
| Near node dead | 2.00 to 2.27; 3.11 | 1.45 to 1.47; 2.44 | 1.38 to 1.39; 1.47 | 1.40 to 1.44; 1.54 | 1.0, **missed** |
| Leader killed; 24 strikes, and 18 | 2.7; 3.51 | 1.9; 3.82 | 1.9; 2.71 | 1.8; 2.57 | 2, **missed** |
| Leader frozen; 24, and 12 | 2.9; 3.96 | 2.1; 2.83 | 2.1; 2.97 | 2.3; 2.72 | 2.5, **missed** |
| Two restart; 18 | 2.7; 4.48 | 2.3; 4.63 | | | 4, **missed** once |

Three kills took 3.4 to 3.8 s, and the rest at most 2.15. The likely cause is a new leader with no lanes to finish the push, since the lab moves its nodes between regions just before a strike.
With the successor's lanes switched off, the worst of eight late kills took 3.24 s. Such a leader now opens some, and it took 2.23. That fix came after the table.

### Each step

These are rough: medians of 3 to 6 publishes, on four cores of a busy machine. Each adds to the one above.

| Seconds | No fault | Near node dead | Killed |
|---|---|---|---|
| Before | 0.86 | 1.94 | 2.6 |
| The search for the leader also confirms it | 0.77 to 0.87 | 1.67 | 2.2 |
| One `missing` for the waiting batches; 288 lanes, slower growth, lost pieces sent twice | 0.69 | 1.49 | |
| The entry crosses with the last pieces; lanes connect early | 0.57 | 1.44 | 2.2, at worst 3.7 |
| The successor keeps lanes and finishes the push; no needless resend | 0.61 | | 1.7, at worst 2.3 |

- **Confirming.** The search cancelled its probes, and the confirmation then made new connections: 0.75 s after an election. Both now share one set of questions, and a follower names its leader in every handshake.
  The name is stapled to its certificate, since the client can't offer an ID that it has yet to learn.
- **Pieces** doubled, but the third size took two round trips nearly always. And of 30 single copies of lost pieces, one is lost again more often than not.
- **A late kill was the worst.** The near follower had the entry and the far one lacked its last megabyte, which it fetched over a cold connection. The new leader could commit nothing for 1.7 s.
- **An early entry** can hold up the log, so it has the small publishes' conditions on room, and a limit of 32 MB of new files.

## Sending to every node

[The prototype](experiments/far-publish/send-to-every-node.patch) gives followers a call for pieces. From the start, it opens lanes to every node before it has a ticket, and copies whatever the confirmed leader is sent.

It has no encryption, because that would gain it nothing. A lane to a follower opens no sooner than that follower's handshake confirms the leader, so nothing could have left earlier.
Encryption could only let a near leader forward during those 0.16 s. But the publisher can't ask what is missing before then, so it would send all of an edited index. That was not built.

The medians after a fault are the same, since the publisher's cold lanes to the far node are no quicker than the successor's open ones. With no fault it is slower, and it sends three copies, which a slow uplink would have to detect first.
Its worst kills were better, for the reason that has since been fixed. So it stays out.

## What it costs

| One run each, of 2 to 4 publishes | Before | Now |
|---|---|---|
| 1 MB from 150 ms, at 1 Mbit/s | 13.0 s | 12.9 s |
| The same at 4 Mbit/s | 4.5, 4.7 s | 4.2, 9.0 s |
| 10 MB, with nodes on links of 100 Mbit/s | 2.2 s | 2.5 s |

The 4 Mbit/s upload is at the edge of [giving its lanes up](bugs/far-publisher-on-a-slow-uplink-loses-time.md), and the old build has taken 8.3 s there too.
**A wrong guess** was that copies could simply go sooner. At 4 Mbit/s both publishes then took 8.6 s. A piece now counts as lost only once later ones have overtaken it, or the link has gone quiet.
Early lanes send nothing but TCP's handshake until they are needed, and none open on a link that is known to be slow.

## A paused leader

A plain publish beside a paused leader took 4.5 s in 4 of 10 simulated runs. In those a voter that had just started won the election. It had never been in touch with the paused node, so it could not excuse that absence as young.
Such a node now asks its peers when they last missed nobody.

## Fault runs

`faults --uploads --far --afar --for 14s`, seeds 57107 to 57124, ran alternately on both builds, six at a time on 32 cores. The old one broke the limit of 5 s in four seeds, at up to 6.3 s. The new one broke no promise, and waited 4.6 s at most.

## One stall

In `faults --uploads --far --afar`, seed 57112, an import waited 6.2 s while other publishes took one. Followers were waiting for [a push that a takedown had cut short](fault-runner.md#seed-57112).

## Where the time goes

A model timed each step with a throwaway trace, before the changes below. Each row is one real publish: the median of its 20, or the worst. There were 8 for the slow link, and 12 restarts.
The nodes and the publisher shared four cores, with one more farm. The floors are [those above](#the-floor). For the slow link it is one copy, and then two.

| Seconds | | Confirm the leader | Upload | Relay and commit | In all | Floor |
|---|---|---|---|---|---|---|
| 20 kB | Median | 0.18 | 0.00 | 0.09 | 0.27 | 0.27 |
| | Worst | 0.18 | 0.00 | 0.11 | 0.29 | |
| 10 MB | Median | 0.18 | 0.10 | 0.37 | 0.66 | 0.5 |
| | Worst | 0.18 | 0.21 | 0.51 | 0.91 | |
| Near node dead | Median | 0.33 | 0.76 | 0.32 | 1.41 | 1.2 |
| | Worst | 0.33 | 0.87 | 0.36 | 1.56 | |
| Nodes on 100 Mbit/s | Median | 0.18 | 1.95 | 0.39 | 2.52 | 1.25; 2.05 |
| | Worst | 0.18 | 1.27 | 1.68 | 3.13 | |

| Seconds | | Until the loss is noticed | Election | Until it takes callers | Upload | Relay and commit | In all | Floor |
|---|---|---|---|---|---|---|---|---|
| Leader killed | Median | 0.61 | 0.28 | 0.51 | 0.32 | 0.09 | 1.80 | 1.6 |
| | Worst | 0.28 | 0.33 | 0.12 | 0.86 | **1.28** | 2.87 | |
| Leader frozen | Median | 0.77 | 0.34 | 0.12 | 0.55 | 0.37 | 2.15 | 2.1 |
| | Worst | 0.58 | 0.49 | 0.12 | 1.03 | 0.31 | 2.52 | |
| Two restart | Median | 0.56 | 0.42 | 1.49 | 0.00 | 0.00 | 2.48 | About 1.9 |
| | Worst | 0.42 | 0.62 | 0.16 | 0.01 | **3.16** | 4.36 | |

Nearly all of it is waiting for round trips. Only the 0.1 s of an upload beside the leader is computing and storing, and only the slow link is ever full. Syncs cost nothing, as the data was in memory.
The medians are within a third of the floors. The worst were last for these reasons:

- **Killed.** A publisher asks a new leader about its whole upload, and the leader forwarded again what it had just been sent. That counted as 18 MB, past the 16 that take the lanes, so the rest was fetched over cold connections.
- **Two restart.** The same; or the restarted leader had yet to time a call to its followers, so took them for near, and pushed nothing.
- **No fault.** The first publish of an origin, whose lanes were still opening.
- **100 Mbit/s.** 576 lanes overran a queue of 50 ms. Pieces took five round trips, 24 MB were sent for 20, and the upload's acknowledgements queued behind them. No publisher sends to every node, so that was not the cause.

## The tails

| Change | Row | Without: median; worst | With |
|---|---|---|---|
| The kernel's round trip counts before any call has been timed | Two restart, 16 strikes and 20 | 2.66; 7.19 | 2.35; 3.97 |
| A new leader pushes no object twice | The same | 2.30; 3.15 | The same run |
| Fewer lanes are busy while pieces are late, down to 48 | 100 Mbit/s, 10 publishes | 2.55; 2.86 | 2.00; 2.25 |
| No pause before a call to a successor that is known | Not timed; the trace had 0.08 s of it | | |

So the second change shows no gain by itself in that row: its case needs a strike within about 50 ms. Its test counts the bytes. The 7.19 s was a first strike, and wasn't traced.
On slow uplinks nothing changed. From afar, 1 MB took 13.2 s before and 13.4 after at 1 Mbit/s, and 4.0 and 4.4 at 4 Mbit/s, with one in four taking 13 to 14 s on both. At 20 Mbit/s 10 MB took 6.0 and 6.1 s.

Each figure below is one run of 20, on four cores of a busy machine, two farms at a time. The middle column is a traced build with the changes above, and the last is the plain one, with [those for the fault runs](fault-runner.md#seed-57112) too.

| Seconds: median; worst | Before | Traced | `21cf0341` | Target for the worst |
|---|---|---|---|---|
| Side by side, killed | | | 0.24; 0.63 | 0.7 |
| Side by side, frozen | | | 0.69; 1.15 | 1.2 |
| No fault | 0.66; 0.92 | 0.64; 0.80 | 0.65; 0.84 | 0.55, **missed** |
| 20 kB | 0.28; 0.30 | | 0.28; 0.34 | 0.25, **missed** |
| Near node dead | 1.41; 1.57 | 1.38; 1.46, of 12 | 1.42; 1.59 | 1.0, **missed** |
| Leader killed | 1.81; 2.89 | 1.74; 1.99 | 1.75; 2.29 | 2, **missed** in one run of two |
| Leader frozen | 2.15; 2.54 | 2.17; 2.41 | 2.17; 2.74 | 2.5, **missed** in one run of two |
| Two restart | 2.47; 4.37, of 12 | 2.18; 2.66 | 2.35; 3.97 | 4 |
| Nodes on 100 Mbit/s, of 10 | 2.55; 2.86 | 2.00; 2.25 | 1.97; 2.48 | A median of 2.2 |

### What stands in the way

- **Confirming the leader** takes two round trips to a follower, and no content may leave before. That is 0.18 s of every publish, and puts 0.25 s out of reach.
- **A cold connection carries 12, 24 and then 36 kB a round trip.** Nearly all pieces of 48 kB took two. Lost pieces then add 0.15 to 0.2 s, which only parity would save.
- **More lanes for publishers** took the dead node's row from 1.38 s to 1.26, with 192 or with 288. It stays at 96, since slow uplinks and starved leaders pay for each handshake.
- **A new leader takes no upload until its first commit,** which waits 0.12 to 0.5 s for the farther follower. Until then it may not know of a revoked key.
- **After a failover the batches in flight go first,** and those that the old leader had acknowledged afterwards. Together they would save about 0.2 s. That was not built.
- **On a slow link both followers share it.** The nearer first would commit in about 1.3 s, but on a fast link that would delay the far region's mirrors.

## Stages beside a paused node

An addition to a stage still waits 4 s there, and that was left so. A plain publish may skip the wait because [what left-behind nodes acknowledge comes back](recovery-watch.md#the-returning-stage) after a recovery.
They give back only versions. A revision of a stage would be lost with no word, and the recovered stage could land without it. So the wait can go only once revisions come back too. Since 0.9.0 they do, and only `stage remove` still waits (`TestOnlyAChangeThatCouldComeBackSkipsTheWaitForASilentNode`). Builders wait side by side, so it costs a farm 4 s for each addition that one builder makes in turn.
