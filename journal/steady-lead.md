# A steady lead under a crowd of readers

**The problem.** Heartbeats share a node's uplink with its readers. If they fill a deep queue, the followers hear nothing for 1.5 s and
the lead moves. [The intake's journal](origin-intake.md#why-the-lead-moved) saw that once.

`experiments/steady-lead/crowd.sh` gives three nodes 100 Mbit/s uplinks, with 2 s of queue one hop away, and sets a crowd on each. Meanwhile it publishes one
small file every 3 s. The queue must be beyond the sender: with it on the node's own interface, 280 readers of the leader moved nothing. One run of each:

| Readers of each node | Sending | Queue at the end | Leaders lost | Publishes |
|---|---|---|---|---|
| 100, for 60 s | Reno | 13.6 MB | 0 | 18 to 19 s |
| 100, for 60 s | BBR | 1.7 MB | 0 | 3.5 to 5.8 s |
| 280, for 90 s | Reno | 25 MB | 1, and then no quorum | All failed |
| 280, for 90 s | BBR | 13 MB | 8 | All failed |
| 280, for 90 s | Reno, but BBR on the node's listeners | 13 MB | 6 | All failed |
| 280, for 90 s | **Reno, with `upload_limit = "80Mbit"`** | 0 | 0 | 26, in 0.06 to 0.26 s |

**BBR was our guess,** since it needs no setting: one `setsockopt(TCP_CONGESTION)` on each listener. The first two rows made it look right. With 280 flows
it still kept a second of queue, and lost more leaders than Reno. It was taken out.

**More patience was not built.** Timeouts that grow with the delay would keep a leader, but the first row shows what that is worth: the lead
stayed, and a publish of a few bytes took 18 s. They would also slow the failover that follows any pause.

So the queue must stay empty, and the node now has the cap that mirrors had. It covers the public port only.

**What it costs.** Readers got 81 Mbit/s instead of 95, and the operator must know the link's rate. With no limit set, a crowd can still stop publishing, though nothing
acknowledged is at risk. A node could find the rate by watching the round trip to its peers, but that is a congestion control of our own, which [came later](readers-last.md).
