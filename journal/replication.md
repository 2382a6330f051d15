# Three ways to a follower, and the parts of a node

## Does each way earn its place?

**The problem.** A follower gets an upload's objects in batches while it arrives (*forwarding*), as a whole tree just before that is proposed (*the tree's
prefetch*), and when the log entry arrives. Each was added for its own reason, in [the publish path](publish-path.md) and [the intake](origin-intake.md).
Nobody had asked whether forwarding had made the older prefetch needless. The fetch at the entry can't go: safety rests on it, and a node that was down has no other.

[Four builds](experiments/replication) took turns for three rounds, on three nodes with 1 Gbit/s uplinks and data in tmpfs. The 32-core VM was shared
(load average 80 to 160), so gaps under 0.1 s mean little. Each figure is one round, in seconds.

| | All three | No forwarding | No tree prefetch | Entry only |
|---|---|---|---|---|
| *The publisher has 1 Gbit/s too* | | | | |
| Routine publish, median of 9 | 0.22, 0.19, 0.28 | 0.27, 0.32, 0.31 | 0.18, 0.25, 0.21 | 0.35, 0.38, 0.34 |
| 300 MB (the link needs 2.5) | 3.0, 3.1, 3.8 | **6.2, 6.6, 7.3** | 3.0, 3.5, 3.0 | **8.1, 8.7, 8.2** |
| Slowest one-file publish beside it | 0.37, 0.28, 0.43 | 0.33, 0.28, 0.34 | 0.35, 0.35, 0.29 | **5.3, 5.2, 5.1** |
| Routine, first follower at 10 Mbit/s, median of 3 | **1.00, 0.73, 1.19** | 0.58, 0.73, 0.62 | 0.24, 0.32, 0.29 | 0.23, 0.34, 0.27 |
| *The publisher's link is not limited* | | | | |
| 300 MB | 3.8, 3.7, 3.4 | 4.5, 5.5, 4.8 | 5.4, 5.2, 4.8 | 6.5, 4.9, 5.6 |
| Slowest one-file publish beside it | 0.53, 0.53, 0.34 | 0.34, 0.27, 0.41 | **4.1, 3.7, 3.0** | **5.2, 3.9, 4.7** |

**All three stay.** Forwarding halves a large publish. The tree's prefetch keeps one publisher from stopping the others.

**Wrong guess.** After the first four rows we were ready to delete the tree's prefetch: the build without it lost nowhere. But with equal links the
batches keep up, so the entry finds nothing to fetch. Once the publisher outruns the nodes, as it does on the leader's own machine or network, the
backlog is fetched inside the log, and everyone waits for it. That wait grows with the publish.

**What it costs.** With a slow first follower, a routine publish takes about a second, against 0.3 s with no prefetch of the tree. From the code, the second
follower waits up to 200 ms for batches that are stuck behind the first, and then asks the first for the tree before it turns to the leader; at the entry it
asks the leader at once. The chain is in order of ID. Moving a slow follower to its end should recover most of that, and has not been built.

## Splitting the node

**The problem.** One type, `node`, had 114 methods, and embedded the replica with all of its own. Any file could reach any lock, so a reader could not tell what a
function depended on without reading it through.

It now has 12: the routes, the TLS port and what the HTTP reader asks of it. The package comment lists the parts.

- Five jobs needed nothing of the replicated state, and became packages: `lease`, `disk`, `peer`, `replication` and `filecheck`. The linter keeps them from importing it.
- The rest read that state under its lock, or propose commands. As packages they would have had to export the replica, the gateway and the leader's state,
  which hides nothing. They are types, each with only the fields that it uses, and the largest has 12 methods.
- Two stay large. `replica` has 35, because the log's interface gives it both applying entries and fetching what they name. `publication` has 23, the steps of one request.

The price is 45 lines that connect the parts, and longer paths such as `p.replica.store`.

`Options` had three fields "for tests", each with a fallback for the product. A node is now given a `Host`, which the command and the tests fill in alike.
Only the folder of marks keeps a default, since users can set that too.
