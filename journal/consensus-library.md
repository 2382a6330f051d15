# The consensus library

The origin needs a replicated log, and needs to change who counts towards a quorum (`restart-rule.md`). The candidates were
`go.etcd.io/raft/v3` 3.7.0 and `github.com/hashicorp/raft` 1.7.2. We took etcd's.

## Measurements

Three nodes in one process on loopback, 256-byte entries, logs on one virtual disk of a 32-core AMD EPYC VM that was busy with
other work (load about 30). Five alternating runs with `GOMAXPROCS=8`: the median, and the range. Ours runs over TLS, and syncs
once more for each entry than Raft requires. HashiCorp's has its defaults, plain TCP, and BoltDB behind its log cache.

| | Ours, on etcd's | HashiCorp's |
|---|---|---|
| One caller, until the leader has applied | 1.65 ms (1.58-2.80) | 2.22 ms (2.13-2.31) |
| 64 callers, time per entry | 138 µs (100-193) | 117 µs (89-146) |
| One caller, until all three have applied | 2.3 ms (2.1-3.8) | 90 ms (82-92) |
| Leader down, one follower lagging, the other wiped | waits for the leader | elects a leader with none of 10 acknowledged entries |

    go test ./internal/origin/consensus -run '^$' -bench .
    (cd journal/experiments/hashicorp-raft && go test -bench .)

Speed doesn't separate them: a publish has about 50 ms, and the target is one a second. The third row is a default, not a limit.
An idle HashiCorp leader passes its commit index on when `CommitTimeout` (50 ms, staggered) fires, and we didn't try lowering it.
The last row is Raft's fault, not the library's: etcd's does the same without our rule.

## What decided it

`RawNode` has no goroutine, clock or socket, and with `AsyncStorageWrites` even a node's vote for itself, and the leader's
acknowledgement to itself, come out as messages. So the whole rule is a filter on messages, with no fork, and a simulator runs
the real code through a history of 25 faults in about 10 ms of CPU. That simulator found two safety bugs and six stalls, the
rarest once in 50,000 histories. HashiCorp's runs on its own goroutines and timers, where that many histories are out of reach.

The price is that the log file, the streams and the snapshot policy are ours: about 450 lines for the first two.

## Where the library had to be worked around

Each of these was checked against its source, and each is exercised by the simulator. Check them again at an upgrade.

| Need | The library | What we do |
|---|---|---|
| Forget what a restarted follower acknowledged | Never lowers `Match`, and the next heartbeat panics the follower | Remove and re-add the member locally, with a stand-in voter meanwhile. Removal alone would shrink a quorum of 3 in 4 to 2 in 3, and could commit. One `ConfChangeV2` with both steps goes joint and keeps the progress. |
| Repeatable elections | Draws timeouts from `crypto/rand` | Never tick a follower; call `ForgetLeader` and `Campaign` from a seeded timer |
| Step down | No call for it | Step `MsgCheckQuorum` twice |
| Learn a commit index with no leader | Takes one only from a leader | Step a heartbeat, then `ForgetLeader` |
| Send a snapshot to a follower that is stuck fetching | Looks only at `Next`, which has run ahead | `ReportUnreachable` when `Match` is below the first index |
| Send a snapshot to a new member | It refuses one that doesn't name it | Snapshot after every change of membership |

Its storage contract is kept as follows. Writes happen in order, one at a time, and the replies attached to one are delivered, in
order, only after it is synced. The hard state is in the same record as the entries. A snapshot and the log after it are one atomic
file. Entries go into `MemoryStorage` before they are on disk, which is safe because raft reads its own unstable copy until told
otherwise. A snapshot that is sent is either acknowledged or reported as failed.

Pebble was the suggested home for the log. A log of at most a few thousand small entries is instead one append-only file that is
rewritten at each snapshot. We didn't build both. The reason was failure, not speed: after a failed sync the file is written again
from memory, and a damaged file is simply a shorter one.
