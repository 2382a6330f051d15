# 600 mirrors on one machine

**The problem.** The standard fleet was 0.3.0's headline, and none of its figures was to worsen by more than 15%. With the [mesh](mesh.md) its p99 went from 1.9 s
to 11 s or more, and the origin's copies from 4 to over 50. [The page of earlier figures](earlier-figures.md#one-machine) has the runs.

## Why

Each mirror has a nineteenth of a core there. A publish costs it 0.24 s of CPU, so 600 need 4.5 s of the whole machine, out of the 6 s between publishes. That is
the lag's floor, and 0.3.0's 0.11 s gives 2 s. Once the fleet falls behind, peers deliver too little, every mirror's share widens as it is meant to, and
the origin's link fills. With 12 s between publishes the lag is about 5 s and the origin sends 4.5 copies. No session failed in any run.

A profile of 40 mirrors (`perf record -e cpu-clock -g`) has no hot spot. Storing the bytes costs what it did. The rest is waking up: for each request, each offer and
each 14 kB on a cold connection. The Go runtime's scheduler and monitor took 3.4 s where they had taken about 1.2, and serving took 2.2 s where it had taken 0.5.

## What was tried

With 40 mirrors on a busy machine, one run each, side by side. Lags were too noisy there to compare, and a tenth of the CPU is within the noise.

| Change | Cores for all mirrors | Against the mesh |
|---|---|---|
| *First set:* the mesh; 0.3.0 | 2.03; 1.07 | |
| Waiting for 128 kB before waking, not 14 | 1.92 | -5% |
| Four peers, not nine | 1.86 | -8% |
| Looking again every 250 ms, not 50 | 1.86 | -8% |
| 200 ms of slack, not 30 | 2.21 | +9% |
| *Second set:* the mesh; 0.3.0 | 2.27; 0.93 | |
| Requests of 200 ms of the link, to sources within 5 ms | 1.81 | -20% |
| That, and waiting for 128 kB | 1.59 | -30% |
| That request size, and offers every 100 ms, not 10 | 1.39 | -39% |

The last three together are `experiments/fewer-wakeups.patch`. With 600 mirrors on the idle VM it kept the schedule, in one run: a p99 of 3.4 s and 3.7 copies.

**None was kept.** Together they still miss 0.3.0's figure by three quarters. Two of them would also delay hops on long paths, where the mirrors are, and were not measured there. The third helps only
mirrors on one network, and fails two of package `fetch`'s tests: a source that slows down is raced later, and more bytes come twice.

We keep the cost because a real mirror has a core to itself, and pays 0.13 s more of it every few minutes. For that, the p99 on 80 real machines with
long, lossy paths fell from 28.5 s to 2.2.

**A wrong guess:** that the larger requests had halved the lag, as one run showed. In the next set the unchanged mesh was the quickest of all.

## Still open

- Nothing holds the origin's copies down when the whole fleet starves at once. The origin could answer seeds first, and tell others that it is busy.
- A cold start is probably the same case, since there are no seeds yet: 12 to 20 copies of 15 MB, and in the simulator 8.6 of 100 MB for 600 mirrors.
- In the simulator with 600 mirrors, a tenth that trickle or withhold gave a p99 of 2.3 s with `b634deb`'s register and scheduler, and 3.8 s at `fc984d0`.
  The rule for the number of seeds changed in between; it was not tried alone.
- A publish a second costs the origin 8.7 copies, where it cost 4.9. We have not found where they go.

## Release 0.3.0 and the peers

Commit `98dfdc9`, with 600 mirrors on a like VM. Slipway served 80,000 client sessions an hour, and the peers none.

    sudo slipway-lab fleet --count 34 --settle 45s --warm-up 4 --drain 20s --memory 85GB
    sudo slipway-lab peer rsync --fan-out 4 --count 3 --warm-up 1 --drain 10s
    sudo slipway-lab peer ostree --fan-out 4 --count 1 --warm-up 0 --drain 30s
    sudo slipway-lab fleet --binary BASELINE --seed-unshaped --retention 1h --count 1 --warm-up 0

| Each run | Publishes | p50, s | p99, s | Copies from the origin |
|---|---|---|---|---|
| 0.3.0 | 3 × 34 | 1.18, 1.45, 1.43 | 1.44, 1.77, 1.79 | 4.2 |
| rsync in hand-placed tiers | 4 × 3 | 3.14, 3.04, 3.07, 3.05 | 4.22, 4.08, 4.11, 4.04 | 4.4 |
| OSTree in tiers, which can't keep the schedule | 1 | 7.16 | 9.73 | 4.2 |
| [`baseline`](baseline.md), with no relays | 1 | 79.5 | 84.7 | 1,003 |

So on this fleet rsync in tiers is now ahead of the mesh. When the leader and a tenth of the relays died, 0.3.0's survivors had a p99 of 2.3 s, for 4.7 copies.
With a small publish a second its p99 was 0.69 s, for 4.9 copies. The large change reached 30 mirrors at 10 to 150 ms in 102 s.
