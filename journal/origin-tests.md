# Real elections on a simulated clock

**The problem.** The tests of `consensus` and `origin` ran real nodes on real timers. Under `.ci/starve`, two of four rounds of the first failed, and
over 25 tests of the second in one round. Most found no leader within a minute, with 32 tests sharing two cores. In the rest the lead moved
at a bad moment, or a bound on time broke. None showed a wrong answer.

| Option | Verdict |
|---|---|
| Longer timers in tests | Each failover takes longer, the tested timers aren't the product's, and a slower machine still fails |
| Tests that allow the lead to move | Can't say that the lead stays, or that a publish resumes in 5 s |
| **`testing/synctest` with a network in memory** | The product's own code and timers, which fire only when nothing else can happen |

Disks stay real, since the clock stands still during a system call. What had to change:

- **A wait for a mutex stops the clock.** Two in the origin were held across a call to a peer, and are now semaphores. The store's stay, so
  tests that slowed a disk now slow a link.
- **A channel belongs to its bubble.** A pooled zstd encoder holds one, so each node has its own pool. A clean-up that the collector ran looked at a context.
- **A loop that never waits stops the clock too.** That test, and the two with a hung disk, stay on real timers in `realtime_test.go`. They assume nothing about the lead or the time.

The scheduler and the elections' dice are still random, so runs differ. Forty runs found one flaw, four times, in a test: a node restored from a copy was rightly proven at once
when it had heard nothing since the copy was made.

The consensus tests take 3 s under the race detector. The origin's are no quicker than before: they no longer wait, but need about 95 s of processor time.

By 0.5.0 they took ten of CI's thirteen minutes, since the race detector gives a process one thread while it simulates time. Go 1.26.8 still shares the timers' context,
so that stays. `.ci/shard` deals the tests of the slowest packages out to a process for every four cores.
[Later](steady-tests.md#the-critical-path) the longest got a process each.
