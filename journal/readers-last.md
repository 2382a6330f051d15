# Readers go last

**The problem.** Fifty downloads on each origin node turned a 1.4 s publish into minutes, and 280 on a deep queue [cost the quorum](steady-lead.md). TCP shares a link by
connection, and readers have the most. `upload_limit` cured it, but few operators know their link's rate.

## Options

| Option | |
|---|---|
| `tc`, or `SO_PRIORITY` | Needs root or a queue that heeds it, and the queue is often a hop away. |
| BBR, or another congestion control for readers | [Tried](steady-lead.md): 280 flows still kept a second of queue. |
| Stop readers while urgent traffic flows | Needs no signal, but slows them on links with room, and does nothing for heartbeats or a publisher's handshake. Kept only behind a proxy. |
| Time pings to peers | A mirror has no trusted peer, and origin nodes may share one uplink. Not built. |
| **Pace readers by the queue that their own packets meet (kept)** | `TCP_INFO` gives it with no privilege. |

Every 100 ms the server reads up to 64 sockets that it has just written to. If over three hosts in four show 30 ms above their least round trip for 1.5 s, the link is full.
The readers' rate then falls by 15% a tick while the queue stands, and climbs while it doesn't. A relay never paces other mirrors by this, so they find a short queue.

## Measured

Three nodes on 100 Mbit/s links with 100 ms of queue, and four publishes of 10 MB that take 1.4 s when idle. The first starts 5 s after the crowd. One run each, on a busy VM.

| Readers a node | 0.3.0 | Pacing alone | And short writes, and the link given outright (kept) |
|---|---|---|---|
| 50, BBR | over 100 s | 2.1, 3.8, 2.7, 5.6 | 2.1, 2.1, 1.7, 1.8 |
| 1,000, BBR | | 8.5, 3.5, 7.3, 3.9 | 2.7, 3.2, 1.8, 1.6 |
| 1,000, Reno | | 3.2, 5.9, 3.5, 2.5 | 4.3, 2.2, 2.0, 2.0 |

With 2 s of queue a hop away, Reno and 280 readers a node (`experiments/steady-lead/crowd.sh`), 0.3.0 lost its quorum and every publish failed. Now no leader was lost, 15 small publishes took
0.05 to 0.74 s, and readers got 88 Mbit/s, against 81 under the advised `upload_limit`.

Four relays at 400 Mbit/s fed 20 mirrors, under Reno with 200 readers each. Seconds until the slowest had 10 MB, which took 1.8 when idle:

| | |
|---|---|
| The relays own their sockets | 2.0 to 2.8 |
| Behind nginx, with no rule | over 40 |
| Readers slowed for at most 4 s | 4.5, and then over 40 |
| **Slowed for as long as relaying takes up the room** | 4.5, 4.9, 5.7 |

Behind nginx the first 2 s go on draining its buffers, which the mirror can't reach. `upload_limit` keeps them empty.

## Wrong guesses

- **That pacing a write is enough.** A thousand writes of a whole chunk were already waiting in the kernel, and kept the link full for 6 s. In a crowd a write is now 8 KiB.
- **That a short queue is enough for replication.** Its few connections slowed at 30 ms, and the controller took that for room. Followers only receive, so they didn't yield at all.
  Now readers drop to an eighth whenever a full link carries replication in either direction.
- **That the rate of writes is the link's rate.** A new crowd's sockets took 2,200 Mbit/s for a tick. The rate is now what has been acknowledged.
- **That only readers need it.** Anyone can ask as a mirror, and 200 such connections to each origin node made publishes take 10 to over 28 s. An origin node now governs relaying in the same way.
  They take 2.0 to 2.6 s, and 1.8 to 2.7 with 1,000 under Reno. A routine change is over before that begins. What it costs a large one was not measured.

## Guarding against false alarms

A client's own slow link looks the same from here. So each host has one vote, and until eight hosts have met the queue only those that did are slowed. The smoothed round trip
of a connection that sends once a second is long stale, so the last packet's own is used. Pacing by delay would also give the whole link to another program's plain TCP,
so on a mirror readers keep half of what they had unless the mirror itself is relaying.

## What it costs

Readers lose about a tenth of a full link. Anyone can ask as a mirror, and so take seven eighths of a full link from readers. Readers aren't paced for CPU or disk, beyond having their own queue for the store.
