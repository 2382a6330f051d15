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

[The audit](audit.md) checks that the changed tests are as strict as they were.
