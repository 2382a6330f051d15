# The time before the acknowledgement

**The problem.** On real machines 0.30 to 0.33 s of a 1.9 s lag passed before a routine publish was acknowledged. The third origin node
had the version later still, though mirrors ask all three at once.

`experiments/acknowledge/run.sh` gives three nodes and a publisher four cores and 2 Gbit/s each, 2 ms apart, with CUBIC and ext4.
It publishes a tar of 10 MB of noise and the 32 MB index. It is about twice as quick as the real machines, whose tunnels use their cores
and carry 70 to 90 MB/s a hop.

## The roofline

One publish, traced in tmpfs before any change. The stages overlap.

| Stage | From and to, ms | Floor, ms |
|---|---|---|
| The process starts | 0 to 17 | 10, most of it libraries' start-up |
| TCP, TLS, `begin` and the leader's quorum | 18 to 35 | 8: four round trips |
| Reading, cutting and hashing twice | 19 to 91 | 21: one SHA-256 pass over the index |
| Asking what is held | 35 to 51 | 2 |
| The upload | 47 to 140 | 43: the link |
| The origin's whole-file hashes | 72 to 152 | 21, beside the upload |
| The chain to the first follower, and the tree | 69 to 163 | 8 after the last byte |
| Raft, signing and the announcement | 163 to 168 | 3 |
| The third node announces | 194 | 5 after the leader |

So the floor is about 75 ms. The publisher took 305 ms of CPU, of which hashing and cutting were 95; most of the rest was the first touch of new memory.
The leader took 136 ms of CPU to hash the index, nearly all of it decoding and verifying chunks that had not changed.

## Each change

Each row adds to those above it. Medians in ms from two rounds on an idle VM; a gap under 10 means little.

| Change | Routine | Small | Kept |
|---|---|---|---|
| None | 165, 165 | 128, 136 | |
| Huge pages for the publisher's heap | 154, 153 | 117, 120 | No |
| Read a tar file's large members in place | 149, 162 | 120, 117 | Yes |
| Upload a large file's end without waiting for other files | 154, 153 | 117, 119 | Yes |
| Split each batch among four connections | 173, 171 | 122, 125 | No |
| Parcels of 512 KiB | 177, 188 | 116, 122 | No |
| The leader caches an edited index's decoded chunks | 160, 177 | 100, 102 | Yes |
| The slower follower's fetch outlasts the publish | 181, 172 | 100, 105 | Yes |
| A follower pins the tree when it fetches ahead | 177, 183 | 107, 95 | Yes |

The cache is the one clear gain, and costs the leader up to 64 MiB. It takes only text that an earlier version had, so an import doesn't fill it.
The other four that were kept show no gain by themselves here. They remove 42 MB of new memory, a wait of 50 ms in the trace, a second fetch of the
same bytes, and a sync.

Two more were timed in tmpfs on a busy machine at real-time priority, one round each, without the split batches and small parcels.

| Routine, ms | Acknowledged | Third node |
|---|---|---|
| Before | 146 | 176 |
| The last parcels go on down the chain, where they were dropped when the publish arrived | 149 | 158 |
| All of an upload's calls fill one parcel, so the chain starts after the first megabyte | 138 | 151 |

In all, on an idle VM and ext4, one round each; the last row is from another VM:

| ms | Routine | Its third node | Small | Its third node |
|---|---|---|---|---|
| 0.3.0 | 170 | 185 | 126 | 139 |
| What was kept, and huge pages | 156 | 161 | 95 | 100 |
| What was kept (`437f78a`) | 164 | 173 | 106 | 113 |

The aim of 150 ms for a routine publish is **missed**.

## Wrong guesses

- **Huge pages** won here and lost on the real machines: 354 ms against 320. Their hosts back a page when it is first touched, so touching more costs more
  than fewer faults save (`experiments/acknowledge/huge-pages.patch`).
- **More connections** were to hide slow start. But next to nothing was lost and windows grew to hundreds of packets, while each handshake takes
  a millisecond of CPU at both ends (`smaller-pieces.patch`).
- **A `GOMAXPROCS` of 12** on four cores was to have sockets polled sooner. It gave 145 ms in the publisher and 143 in the nodes, against 138.

## What is left

The first byte leaves after about 50 ms, since `begin` shares the cores with hashing and with 18 early handshakes. Until it answers, every batch
needs new memory. After the last byte come a parcel, the tree's order and Raft, in turn.
