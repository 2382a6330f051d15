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

## A second look, for 0.6.0

On real machines a routine publish committed after 0.22 to 0.26 s, against a target of 0.2, and after 0.5 to 0.65 s when an origin host was short of CPU.
At their 70 to 90 MB/s a hop, the floor is 0.17 to 0.20 s: about 20 ms to start, 10 to begin, 110 to 140 for the upload, 12 for the last batch's hop, and a guessed 20 for the syncs.
**None of what follows was timed on real machines, and nothing shows that the target is met.**

`experiments/acknowledge/cpu.sh` ran all four processes on three cores of a busy VM. In one traced publish:

| Step | From and to, ms after `main` |
|---|---|
| Keys and state | 0 to 25 |
| TLS and `begin` | 25 to 56 |
| Reading the 10 MB; the index | 32 to 94; to 216 |
| Uploads; the first follower's fetches | 81 to 243; 126 to 230 |
| The receipt's two syncs | 216 to 227 |
| Judging; reading the index back; then the rest of its hash | 247 to 251; to 267; to 272 |
| The tree is durable on a majority | 252 to 278 |
| The log and the version | 278 to 292 |
| The floor's two syncs, and one for removing the receipt | 293 to 295 |

SHA-256 is 25% of the publisher's CPU, first touches of memory 19%, cutting 8% and compression 5%. In the nodes, system calls are 45% and SHA-256 11%.

| Change | By itself |
|---|---|
| Of near followers, the one whose answers are late goes last in the chain | With the first follower stopped for three quarters of the time, medians of 9: 520, 432 and 410 ms became 389, 334 and 419. The order was then made coarser, and not timed again. A busy leader is not helped. |
| No collection before 96 MiB, in place of the ballast | Two collections of 5 to 57 ms each became none. **Taken out again:** in three runs each, a scan of 200,000 files took 0.66 to 0.97 s in a build with it, and 0.44 to 0.56 s in an earlier one. We put that down to many more collections after the first. A noisy host spoilt the run that was to confirm it. |
| A few edited chunks are copied out of their batch, to be kept for a new leader | No fewer page faults. But a routine publish has 11 to 13 uploads, so with a limit of 8 batches it had kept nothing. |
| A file is read back while it is hashed | Traces had 9 to 15 ms of reading before the index's last hash. Too small to time here. |
| The leader is asked once who leads, until another node has answered | 53 calls in a second of waiting became 1. |

Not built: reading an index's missing chunks again in place of holding all 32 MB, and moving the lead off a busy host.

### The fix that took 5 to 7 s to exit

On release day the first fix was served after 0.9 s, and reported as acknowledged after 5 to 7. We suspected the handshake that confirms the leader, but no origin host was saturated in the first seconds.
The lab's own stopwatch shows the same delay. A Go thread that starts a child keeps its processor until the child has run `exec`, so 400 starts left none to notice an exit.
Beside 400 starting builders, a `sleep 0.4` was noticed after 2.9 to 5.7 s in five runs. With one processor kept free it was noticed after 0.5 s in three, and the last builder started no later (6.4 to 7.1 s, against 6.7 to 7.2).
Earlier figures for bursts may be too high for their first commands.

### Still slow

- A routine fix among the builders takes 2.4 to 3.1 s. The leader's host was then 70 to 98% busy.
- Landing 10,000 files in 3,300 folders took 0.43 s on loopback, in one run: 117 ms to judge, and 215 for a follower to fetch the new tree.
  Far nodes add a round trip to confirm the leader, one to check the stage, and those of that fetch, in turn.
