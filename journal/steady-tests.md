# Tests that don't depend on the machine's speed

## The problem
Two tests of `internal/session` failed in CI on a commit that had passed on 32 cores and on two. Each took 2.5 s, and neither had a timeout in it.
They raced one of the product's: once a named server has offered a version, the others have half a second to beat it. On a busy machine the better server missed that.
The client was right, and the tests assumed a fast machine.

Our wrong belief was that a pass on two cores shows that a suite is steady. Two idle cores are slow, but evenly so. What fires a timer early is a stall.

## Finding the rest
`.ci/starve` runs a package on two cores beside two busy loops, and freezes it for up to 3 s about half of the time. It failed tests that had never been seen to fail:

| Package | Before | After |
|---|---|---|
| `session` | Four more tests in its first round | 0 of 6 rounds |
| `origin` | Over 25 tests in one round | 0 of 5 |
| `consensus` | 2 of 4 rounds | 0 of 6 |
| `mirror` | 3 of 3 rounds, five tests | 0 of 5 |

It doesn't find everything. That first round passed the two tests that CI had failed, since a freeze must land in a window of milliseconds. So the tests were also read for
races with timers, which found more in `client`, `mount`, `serve` and `e2e`.

## Options
| Option | Verdict |
|---|---|
| Mend the two tests by ordering their servers' replies | Leaves every other test that counts requests open to a hedge |
| Settings that lengthen the timers in tests | Tests of a server that hangs need the timers short, and the product would carry settings for tests alone |
| Run fewer packages at once | Makes a stall rarer, and CI slower |
| **`testing/synctest`, with a network in memory** | The product's own timers, which fire only when every goroutine waits |

Only the last was built. The session's tests moved over with no assertion changed, and "took under 8 s" now means the same on every machine.

## What it costs
- Those tests no longer cross real sockets. `e2e`, `cmd/slipway`, `serve` and the fault runner still do.
- A channel belongs to the bubble that made it, and zstd's coders hold channels. So the shared decoder is made at start-up, which takes 0.1 ms, and not when first used.
- A wait for a mutex stops the clock. [The origin's page](origin-tests.md) has what that changed there.
- **The cure brought a flake of its own.** `internal/mirror` crashed inside the race detector in 3 of 16 runs, as a bubble's timers share one of its contexts (go.dev/issue/78156).
  `.ci/starve` had missed it. `testnet.Bubble` keeps the process to one thread under the detector, and the package then passed 24 of 24. The linter refuses a bare `synctest.Test`.
- The scheduler is still random, so a test can still depend on the order of two goroutines.

## Flakes on a simulated clock
There a flake can't be the machine's speed, though it shows up under load. It is an order of goroutines or a random draw, and so usually the product's fault.
Hundreds of runs with `-cpu 2` and no race detector found these in minutes. One processor hid the first.

| Test | Failed | Cause |
|---|---|---|
| A patch is passed from mirror to mirror | 1 in 100 | A relay heard of a finished patch before it had it, and answered without its objects. It now waits up to 0.5 s for them. |
| A mirror whose relays all stall turns to the origin | 1 in 6 | A silent peer counted as prompt again after 2 s, and objects waited for it. |
| A link that has slowed receives nothing twice | 1 in 25 | Once most oversized requests were cancelled, the last four no longer counted as an overload. |
| A store that is behind is refilled before the node counts | Once | The test's fault: it throttled each connection, and a node now opens many. It throttles the link. |

## Keeping CI short
On two cores with an empty build cache, `.ci/run` was stopped after 19.5 minutes with the store's and the session's tests still to run. Other work shared the machine.

| Change | Gain |
|---|---|
| No debug information, and no optimizing of what is never run | 523 s before the first race test, then 352 s |
| No race detector for the six packages that start no goroutine | About 210 s of tests, then 30 s. It also runs the tests of `retention` that a race build had left out. |
| The detector skips the standard library's compression and cryptography, and `delta/deflate` | With zstd skipped too, three packages' slowest tests took 97 s of CPU, then 44 s |
| `clear_shadow_mmap_threshold` | 19 s in the kernel for those tests, then 8 s |

It now takes 16 minutes there, on the same busy machine, against a target of 15. 400 s of that is compiling tools and other platforms, and linting.

A race is now missed if one of its two accesses is only inside the skipped code. zstd stays watched, since its coders and buffers are pooled. A plain `go test -race ./...` watches everything.

[The audit](audit.md) checks that the changed tests are as strict as they were.

## Out of memory on 32 bits
`TestPowerCutBeforeEveryWrite` kept all 6,102 of its crashed disks until the history had ended. With a third variant the store's tests reached 7 GB, and died as a 32-bit program.
The first guess was `TestFailureOfEveryWrite`, which only stood in the stack dump. Each crash is now checked as it is taken: the same 6,102, in about 1 GB.
